//go:build !linux

package search

// modificationWatch needs inotify. Without it, the scrubber finds a modified file.
type modificationWatch struct{}

func (*modificationWatch) watchFile(string) (stop func()) { return func() {} }

func (*modificationWatch) checkFiles() error { return nil }
