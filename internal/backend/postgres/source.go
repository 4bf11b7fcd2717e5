package postgres

import (
	"context"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/fence"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/recovery"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/reference"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/setup"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
)

// Source is the user's table, which is the total table of the split. It checks the handoffs of every shard.
type Source struct {
	*logTable
	*fence.HandoffGuard
	references     *reference.Source
	shardWitnesses []*recovery.Witness
}

var _ handoff.Checker = (*Source)(nil)

// OpenSource returns a Source without connecting. It ignores the Log and the Source of options.
func OpenSource(options Options) (*Source, error) {
	options.Log = change.TotalLog
	store, err := openLogTable(options, nil)
	if err != nil {
		return nil, err
	}
	references := reference.NewSource(store.base, store.ViewReader)
	store.confirmer.RestoreReferences = references.RestoreLostInserts
	return &Source{logTable: store, HandoffGuard: store.Guard, references: references}, nil
}

// getBase returns nil if s is nil.
func (s *Source) getBase() *meta.Store {
	if s == nil {
		return nil
	}
	return s.base
}

// SetEpochRecord gives the source, and the shards that were opened with it, a witness. Call it before any other method.
func (s *Source) SetEpochRecord(record recovery.EpochRecord) {
	s.confirmer.Witness.Record = record
	for _, shardWitness := range s.shardWitnesses {
		shardWitness.Record = record
	}
}

// SetIndexSinks gives the shards' witnesses the partitions of the index. Call it before any other method.
func (s *Source) SetIndexSinks(sinks []change.Sink) {
	for _, shardWitness := range s.shardWitnesses {
		shardWitness.IndexSinks = sinks
	}
}

// SetStoreRecords is SetEpochRecord for the records of the stores' databases and sequences.
func (s *Source) SetStoreRecords(records recovery.StoreRecords) {
	s.confirmer.Witness.Stores = records
	for _, shardWitness := range s.shardWitnesses {
		shardWitness.Stores = records
	}
}

// SetSplitReader gives the source access to the controller's current state. Call it before any other method.
func (s *Source) SetSplitReader(readSplit func(context.Context) (*lifecycle.Split, error)) {
	s.confirmer.Witness.ReadSplit = readSplit
}

// Join implements change.Sink. The source does not join the log of a shard that may be from another split.
func (s *Source) Join(ctx context.Context, join *change.Join) (change.BatchResult, error) {
	if shard := int(join.Log); slices.Contains(s.base.Shards, shard) {
		if err := s.confirmer.RecheckShard(ctx, s.base.Peers.GetPeer(shard)); err != nil {
			return change.BatchResult{}, err
		}
	}
	return s.logTable.Join(ctx, join)
}

// ReconcileWithSinks makes the logs continue above the commits that only a sink of topology still has.
func (s *Source) ReconcileWithSinks(ctx context.Context, topology *change.Topology) {
	s.confirmer.ReconcileWithSinks(ctx, topology)
}

// ReconcileWithSinksContinuously runs ReconcileWithSinks until ctx ends.
func (s *Source) ReconcileWithSinksContinuously(ctx context.Context, topology *change.Topology) {
	s.confirmer.ReconcileWithSinksContinuously(ctx, topology)
}

// AnswerCatchUpTicketsContinuously serves the writers that wait for the shards' streams, until ctx ends.
func (s *Source) AnswerCatchUpTicketsContinuously(ctx context.Context) {
	fence.AnswerCatchUpTicketsContinuously(ctx, s.base)
}

// RenewClaim records that the cluster whose nodes have addresses splits the table.
func (s *Source) RenewClaim(ctx context.Context, addresses []string) error {
	return setup.RenewClaim(ctx, s.base, addresses)
}

// CheckClaim returns Refused if a cluster with none of addresses has renewed its claim within maxAge.
func (s *Source) CheckClaim(ctx context.Context, addresses []string, maxAge time.Duration) error {
	return setup.CheckClaim(ctx, s.base, addresses, maxAge)
}
