//go:build !linux || !cgo || race

package node

func startExitHelper() {}
