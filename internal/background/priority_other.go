//go:build !linux

package background

func lowerThreadPriority() {}

// FavorProcess has an effect only on Linux.
func FavorProcess() {}

// DemoteProcess has an effect only on Linux.
func DemoteProcess() {}
