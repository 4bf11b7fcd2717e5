// Package postgres implements change.Store and change.Sink on PostgreSQL tables, and serves the row API from them.
// It only wires the packages below it into a Source, its Shards and combined Copies. docs/postgresql.md describes the
// set-up, and docs/architecture.md the packages.
package postgres

import (
	"context"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/apply"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/capture"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/recovery"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/setup"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/snapshot"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/stats"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// Options configures a store.
type Options = meta.Options

// Table is a Source, a Shard or a Copy.
type Table interface {
	change.AtomicSink
	change.PolledSink
	change.ConstrainedSink
	Read(ctx context.Context, read *change.Read) (change.ReadResult, error)
	Export(ctx context.Context, scan *change.Scan, receive func([]change.Row) error) (change.ScanResult, error)
	Check(ctx context.Context) ([]catalog.Problem, error)
	Prepare(ctx context.Context, others []*change.State) error
	SynchronizeDefinition(ctx context.Context) error
	CollectGarbage(ctx context.Context, tombstoneAge time.Duration) error
	Uninstall(ctx context.Context) error
	Close()
	getTable() *table
}

// table has the parts of a Table.
type table struct {
	*apply.Sink
	*snapshot.ViewReader
	*stats.StatisticsSampler
	*setup.StoreInstaller
	base *meta.Store
}

// openTable closes base after an error. shardLoads is nil unless base is a shard with a source.
func openTable(
	base *meta.Store, witness *recovery.Witness, slot *capture.ReplicationSlot, shardLoads *apply.LoaderSet,
) (*table, error) {
	var ensureSlot func(context.Context) error
	if base.HasLog() {
		ensureSlot = slot.EnsureSlot
	}
	t := &table{base: base, StoreInstaller: setup.NewInstaller(base, witness, slot)}
	t.Sink = apply.NewSink(base, ensureSlot, shardLoads)
	t.StatisticsSampler = &stats.StatisticsSampler{Store: base, Sink: t.Sink, UpgradeProblem: &t.Upgrade.Problem}
	var err error
	if t.ViewReader, err = snapshot.OpenViewReader(base, t.HeldRows); err != nil {
		base.Close()
		return nil, err
	}
	return t, nil
}

// Close ends the store's connections. No call may be in progress.
func (t *table) Close() {
	t.base.Close()
	t.CloseStandbys()
}

// Check returns the problems of the store's server, and for the source those of the table. It changes nothing.
func (t *table) Check(ctx context.Context) ([]catalog.Problem, error) {
	return setup.CheckStore(ctx, t.base)
}

// PollState implements change.PolledSink.
func (t *table) PollState(ctx context.Context) (*change.State, error) {
	permits := t.base.FirstInDatabase.PollPermits
	if err := permits.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer permits.Release(1)
	return t.base.States.ReadState(ctx, t.base.Shards)
}

// HasRowVersions implements change.Source. A change made with plain SQL gets its position only when it is decoded.
func (*table) HasRowVersions() bool { return false }

func (t *table) getTable() *table { return t }
