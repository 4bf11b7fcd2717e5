package postgres

import "context"

// LoadBinding returns once the store has read the definitions of its tables.
func (t *table) LoadBinding(ctx context.Context) error {
	_, err := t.base.Binder.GetCachedBinding(ctx, t.base.Pools.Sink, false)
	return err
}
