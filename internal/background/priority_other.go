//go:build !linux

package background

func lowerThreadPriority() {}
