//go:build !linux

package priority

// FavorProcess has an effect only on Linux.
func FavorProcess() {}

// DemoteProcess has an effect only on Linux.
func DemoteProcess(int) {}

// FavorChild has an effect only on Linux.
func FavorChild(int) {}

// DemoteChild has an effect only on Linux.
func DemoteChild(int) {}
