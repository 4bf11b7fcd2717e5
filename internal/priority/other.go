//go:build !linux

package priority

import "github.com/cockroachdb/pebble/v2/vfs"

// NewPacedFS has an effect only on Linux.
func NewPacedFS(fs vfs.FS, _ int) vfs.FS { return fs }

// FavorProcess has an effect only on Linux.
func FavorProcess() {}

// DemoteProcess has an effect only on Linux.
func DemoteProcess(int) {}
