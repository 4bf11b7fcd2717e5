package postgres

import "context"

// SaveSequenceCheckpoints is a step of SaveSequenceValuesContinuously.
func SaveSequenceCheckpoints(ctx context.Context, store Store) error {
	if source, isSource := store.(*Source); isSource {
		return source.confirmer.SaveSequenceValues(ctx)
	}
	return store.(*Shard).confirmer.SaveSequenceValues(ctx)
}
