package postgres

import (
	"context"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// SynchronizeDefinition gives a loaded shard or combined copy what the source's definition has gained since the load.
// It leaves a write side alone, whose definition may be the newer one.
func (s *Store) SynchronizeDefinition(ctx context.Context) error {
	return s.loader.synchronizeDefinition(ctx)
}

// WriteAsync applies an application's write without blocking, and calls done with its result.
func (s *Store) WriteAsync(write *change.Write, done func(change.WriteResult, error)) {
	s.rowAPI.writeAsync(write, done)
}

// Write is WriteAsync for a caller that waits.
func (s *Store) Write(ctx context.Context, write *change.Write) (change.WriteResult, error) {
	return s.rowAPI.write(ctx, write)
}

// WriteBatch applies an application's batch of puts in one transaction.
func (s *Store) WriteBatch(ctx context.Context, batch *change.WriteBatch) error {
	return s.rowAPI.writeBatch(ctx, batch)
}

// Read answers an application's read.
func (s *Store) Read(ctx context.Context, read *change.Read) (result change.ReadResult, err error) {
	return s.rowAPI.read(ctx, read)
}

// Retain implements change.Log. The running Tail of this process confirms the position to the slot.
// The byte limit is the server's max_slot_wal_keep_size.
func (s *Store) Retain(ctx context.Context, position uint64) error {
	return s.slot.retain(ctx, position)
}

// ReleaseLog implements change.Log by dropping the slot. The server may still be running the statements of a stopped
// reader: it waits for one that creates the slot, and terminates a WAL sender.
func (s *Store) ReleaseLog(ctx context.Context) error {
	return s.slot.releaseLog(ctx)
}

// Tail implements change.Log. A WAL sender reads the WAL of its whole server, so a dormant log has none.
func (s *Store) Tail(ctx context.Context, after uint64, receive func(change.Page) error) error {
	return s.tailer.tail(ctx, after, receive)
}

// GetStatistics implements change.Sink. The statistics of a store that owns no shard may be a second old.
func (s *Store) GetStatistics(ctx context.Context) (change.Statistics, error) {
	return s.statistics.getStatistics(ctx)
}
