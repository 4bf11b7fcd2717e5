package postgres

import (
	"context"
	"encoding/json"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/apply"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/capture"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/fence"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/recovery"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/rowapi"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// Store is a Source or a Shard: a table that has a log, and can be a write side.
type Store interface {
	Table
	change.Store
	change.DecodedLog
	change.ExclusiveLog
	change.FlushableLog
	change.JumpLister
	change.DescribedStore
	handoff.Preparer
	handoff.Follower
	WriteAsync(write *change.Write, done func(change.WriteResult, error))
	Write(ctx context.Context, write *change.Write) (change.WriteResult, error)
	WriteBatch(ctx context.Context, batch *change.WriteBatch) error
}

// logTable has the parts of a Store.
type logTable struct {
	*table
	*capture.ReplicationSlot
	*capture.LogTailer
	*fence.WriteFence
	*rowapi.RowService
	confirmer *recovery.OwnershipConfirmer
}

// openLogTable opens the store of options.Log. source is nil for the source itself, and for a shard that has none.
func openLogTable(options Options, source *Source) (*logTable, error) {
	options.Source = source.getBase()
	base, err := meta.Open(options.Log.String(), options)
	if err != nil {
		return nil, err
	}
	s := &logTable{ReplicationSlot: capture.NewReplicationSlot(base)}
	s.confirmer = &recovery.OwnershipConfirmer{Store: base, Witness: &recovery.Witness{}, Reconnected: wait.NewSignal()}
	var shardLoads *apply.LoaderSet
	if source != nil {
		s.confirmer.SourceWitness, shardLoads = source.confirmer.Witness, source.Loads
		s.confirmer.Reconnected = source.confirmer.Reconnected
	}
	if s.table, err = openTable(base, s.confirmer.Witness, s.ReplicationSlot, shardLoads); err != nil {
		return nil, err
	}
	filledShardCount := 0
	if options.Log == change.TotalLog {
		filledShardCount = options.ShardCount
	}
	alterations := &tabledef.AlterationWatch{Store: base}
	s.WriteFence = &fence.WriteFence{Store: base, Guard: &fence.HandoffGuard{Store: base}, Alterations: alterations}
	s.LogTailer = &capture.LogTailer{Store: base, Slot: s.ReplicationSlot, Alterations: alterations,
		Loads: apply.NewLoaderSet(filledShardCount), AbortExpiredFences: s.WriteFence.AbortExpiredFences}
	s.RowService = rowapi.NewRowService(base, s.WriteFence)
	base.Hooks.GetState, s.confirmer.Uninstall = s.GetState, s.Uninstall
	base.Hooks.PrepareFence = s.PrepareFence
	base.Workers.Go(s.confirmer.ConfirmContinuously)
	return s, nil
}

// ListJumps implements change.JumpLister.
func (s *logTable) ListJumps(ctx context.Context) ([]change.Jump, error) {
	stored, err := apply.ReadJumps(ctx, s.base)
	jumps := make([]change.Jump, len(stored))
	for i, jump := range stored {
		jumps[i] = change.Jump{From: jump.Start, To: jump.End}
	}
	return jumps, err
}

// DescribeIndexedValues implements change.DescribedStore.
func (s *logTable) DescribeIndexedValues(ctx context.Context) (string, error) {
	whole, err := rowapi.ReadDescription(ctx, s.base)
	if err != nil {
		return "", err
	}
	encoded, err := json.Marshal(change.TableDescription{
		ColumnCount: whole.ColumnCount, RealColumns: whole.RealColumns, PaddedLengths: whole.PaddedLengths,
	})
	return string(encoded), err
}

// HasExclusiveTail implements change.ExclusiveLog.
func (*logTable) HasExclusiveTail() {}

// PrepareHandoff implements handoff.Preparer. It installs the fence, and tells the witness.
func (s *logTable) PrepareHandoff(ctx context.Context, owners ...change.Ownership) error {
	if err := s.WriteFence.PrepareHandoff(ctx, owners...); err != nil {
		return err
	}
	return s.confirmer.Witness.RecordHandoffs(ctx, owners)
}
