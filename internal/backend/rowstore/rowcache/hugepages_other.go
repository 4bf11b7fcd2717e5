//go:build !linux

package rowcache

func adviseHugePages([]byte) {}
