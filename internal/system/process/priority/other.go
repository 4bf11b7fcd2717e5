//go:build !linux

package priority

// FavorProcess has an effect only on Linux.
func FavorProcess() {}

// DemoteProcess has an effect only on Linux.
func DemoteProcess(int) {}
