package change

import "context"

// SavingSink is a sink whose repair itself saves the writes that a write side has lost.
type SavingSink interface {
	// HasUnsavedWrites reports whether a write side has lost positions that the sink has had, and no repair has ended since.
	HasUnsavedWrites(ctx context.Context) (bool, error)
}
