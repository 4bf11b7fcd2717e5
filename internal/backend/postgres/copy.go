package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/capture"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/recovery"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/rowapi"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// Copy is a combined copy: a table with every shard's rows. It has no log, and never becomes a write side.
type Copy struct {
	*table
	*referenceCopy
	rows *rowapi.RowService
}

var _ Table = (*Copy)(nil)

// OpenCopy returns a Copy without connecting. source is nil if the total table is in the built-in store.
// It ignores the Log and the Source of options.
func OpenCopy(name string, options Options, source *Source) (*Copy, error) {
	options.Log, options.Source = change.NoLog, source.getBase()
	base, err := meta.Open(name, options)
	if err != nil {
		return nil, err
	}
	opened, err := openTable(base, &recovery.Witness{}, capture.NewReplicationSlot(base), nil)
	if err != nil {
		return nil, err
	}
	return &Copy{table: opened, referenceCopy: opened.openReferenceCopy(source), rows: rowapi.NewRowService(base, nil)}, nil
}

// GetState implements change.Sink. It first makes the copy incomplete if resume_stream() has accepted an alteration,
// which the reader of its log does for any other table.
func (c *Copy) GetState(ctx context.Context) (*change.State, error) {
	s := c.base
	var needsRepair bool
	err := s.Binder.ConnectMetadata(ctx, s.Pools.Sink, func(connection *pgx.Conn, _ *meta.Binding) error {
		return connection.QueryRow(ctx, s.Expand("SELECT needs_repair FROM {meta}.store")).Scan(&needsRepair)
	})
	if needsRepair {
		err = s.States.UpdateMetadata(ctx, s.Shards, func(t *meta.Transaction) error {
			return tabledef.TableDefinition{Store: s}.InvalidateIfAltered(ctx, t)
		})
	}
	if err = meta.IgnoreNotInstalled(err); err != nil {
		return nil, err
	}
	return c.PollState(ctx)
}

// Apply implements change.Sink.
func (c *Copy) Apply(ctx context.Context, batch *change.Batch) (change.BatchResult, error) {
	if err := c.catchUpReferences(ctx, batch); err != nil {
		return change.BatchResult{}, err
	}
	return c.table.Apply(ctx, batch)
}

// ApplyParts implements change.AtomicSink.
func (c *Copy) ApplyParts(ctx context.Context, part *change.Batch, readNextPart func() error) (change.BatchResult, error) {
	if err := c.catchUpReferences(ctx, part); err != nil {
		return change.BatchResult{}, err
	}
	return c.table.ApplyParts(ctx, part, readNextPart)
}

func (c *Copy) catchUpReferences(ctx context.Context, batch *change.Batch) error {
	if c.referenceCopy == nil {
		return nil
	}
	return c.CatchUpWithWriteSide(ctx, batch)
}

// WaitState implements change.Sink.
func (c *Copy) WaitState(ctx context.Context, targets []change.ShardVersion) (*change.State, error) {
	if err := c.base.States.WaitUntilPassed(ctx, targets); err != nil {
		return nil, err
	}
	return c.PollState(ctx)
}

// Read returns one row as the copy stores it.
func (c *Copy) Read(ctx context.Context, read *change.Read) (change.ReadResult, error) {
	return c.rows.Read(ctx, read)
}

// ScanLostWrites implements change.LostWriteSink, for write sides in the built-in store.
func (c *Copy) ScanLostWrites(ctx context.Context, scan *change.LostWriteScan, receive func([]change.Row) error) error {
	return c.ScanStreamedWrites(ctx, scan, receive)
}

// AmendCompleteness implements change.CompletenessRecorder.
func (c *Copy) AmendCompleteness(ctx context.Context, amendment *change.Amendment) error {
	return c.base.States.UpdateMetadata(ctx, c.base.Shards, func(t *meta.Transaction) error {
		_, err := t.State.ApplyAmendment(amendment)
		return err
	})
}
