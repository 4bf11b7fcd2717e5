//go:build !cgo

package node

const hasCgo = false
