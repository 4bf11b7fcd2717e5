//go:build !mutation

package mutation

// Enabled reports whether the named mechanism is broken, which it never is in this build.
func Enabled(Name) bool { return false }

// IsTestBuild reports whether the binary was built with the tag "mutation".
const IsTestBuild = false
