//go:build !cgo

package node

const hasCgo = false

func configureAllocator() {}

func trimAllocator() {}
