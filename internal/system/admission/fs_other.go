//go:build !linux

package admission

import "github.com/cockroachdb/pebble/v2/vfs"

// NewPacedFS has an effect only on Linux.
func NewPacedFS(fs vfs.FS, _ int, _ *DiskLock) vfs.FS { return fs }

// DiskLock exists only on Linux.
type DiskLock struct{}

// OpenDiskLock returns nil.
func OpenDiskLock(string, int) *DiskLock { return nil }

// NewReadaheadFS has an effect only on Linux.
func NewReadaheadFS(fs vfs.FS, _ int) vfs.FS { return fs }

// OpenCoreBudget returns nil, which has no bound.
func OpenCoreBudget(string, int) *CoreBudget { return nil }
