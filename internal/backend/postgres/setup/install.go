package setup

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/apply"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/capture"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/recovery"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/rowapi"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/seqrange"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"golang.org/x/sync/semaphore"
)

// StoreInstaller creates and drops a store's objects in its database.
type StoreInstaller struct {
	store   *meta.Store
	witness *recovery.Witness
	slot    *capture.ReplicationSlot
	Upgrade formatUpgrade
	// permit admits one installation of this process at a time.
	permit *semaphore.Weighted
}

// NewInstaller returns the installer of store, which the store then calls when it is first needed.
func NewInstaller(store *meta.Store, witness *recovery.Witness, slot *capture.ReplicationSlot) *StoreInstaller {
	in := &StoreInstaller{store: store, witness: witness, slot: slot, permit: semaphore.NewWeighted(1)}
	in.Upgrade.store = store
	store.Hooks.Install, store.Hooks.Upgrade = in.install, in.Upgrade.begin
	return in
}

// install adds the metadata schema and the publication, and creates the table of a shard or a combined copy.
func (in *StoreInstaller) install(ctx context.Context, needsSplit bool) error {
	s := in.store
	// Every shard that is created needs the source's installation, whose check reads each table of a group.
	if err := in.permit.Acquire(ctx, 1); err != nil {
		return err
	}
	defer in.permit.Release(1)
	var isInstalled bool
	err := s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) (err error) {
		isInstalled, err = s.Catalog.IsInstalled(ctx, connection)
		return err
	})
	if isInstalled || err != nil {
		return err
	}
	problems, err := CheckStore(ctx, s)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(problems, func(problem catalog.Problem) bool { return problem.IsBlocking }); i >= 0 {
		return failure.New(failure.Halted, "%s: %s", s.Name, problems[i])
	}
	// The count is read before the source's definition, so the new table has every migration that it counts.
	var migrationCount int64
	if s.Options.Log >= 0 && s.Options.Source != nil {
		if migrationCount, err = meta.ReadMigrationCount(ctx, s.Options.Source); err != nil {
			return err
		}
	}
	var tables *pgddl.Installer // It is nil for the source, whose tables exist.
	if s.Options.Log != change.TotalLog {
		if tables, err = (tabledef.TableDefinition{Store: s}).PlanCreation(ctx); err != nil {
			return err
		}
	}
	var needsConfirmation bool
	var sinkCursor uint64
	if s.Options.Log >= 0 {
		needsConfirmation, err = in.isOwnerForTotal(ctx)
	} else {
		needsConfirmation, sinkCursor, err = in.hasShardWithHandoff(ctx)
	}
	if err != nil {
		return err
	}
	err = s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) error {
		if err := beginInstallation(ctx, connection, tables); err != nil {
			return err
		}
		if isInstalled, err := s.Catalog.IsInstalled(ctx, connection); isInstalled || err != nil {
			return err
		}
		if needsSplit {
			if err := s.Options.CheckSplit(ctx); err != nil {
				return err
			}
		}
		if tables != nil {
			if err := tables.CreateTable(ctx); err != nil {
				return err
			}
		}
		if err := in.installMetadata(ctx, connection); err != nil {
			return err
		}
		if err := recovery.RecordShardCreation(ctx, s, connection, needsConfirmation); err != nil {
			return err
		}
		if err := rowapi.AdoptReceipts(ctx, s, connection); err != nil {
			return err
		}
		if migrationCount != 0 {
			if _, err := connection.Exec(ctx, s.Expand(meta.RaiseMigrationCount), migrationCount); err != nil {
				return err
			}
		}
		if sinkCursor != 0 {
			if _, err := connection.Exec(ctx, s.Expand("SELECT {meta}.jump_log($1)"), sinkCursor); err != nil {
				return err
			}
		}
		if needsConfirmation {
			if _, err := connection.Exec(ctx, s.Expand(recovery.RequireConfirmation)); err != nil {
				return err
			}
		}
		_, err := connection.Exec(ctx, "COMMIT")
		return err
	})
	if err != nil {
		return err
	}
	s.Confirmation.Requested.Notify()
	if err := widenMemberIdentities(ctx, s); err != nil {
		return err
	}
	return seqrange.CompleteInstallation(ctx, s)
}

// beginInstallation starts a transaction on connection, which tables then uses unless it is nil.
func beginInstallation(ctx context.Context, connection *pgx.Conn, tables *pgddl.Installer) error {
	if tables == nil {
		_, err := connection.Exec(ctx, pgddl.BeginInstallation)
		return err
	}
	tables.Connection = connection
	return tables.BeginCreation(ctx)
}

// hasShardWithHandoff reports whether a total table that is not installed comes from a backup that predates the split.
// A shard that does not answer is left out, because its database need not exist before the split starts.
// sinkCursor is the shards' highest position in the log that the table has lost, or 0.
func (in *StoreInstaller) hasShardWithHandoff(ctx context.Context) (_ bool, sinkCursor uint64, _ error) {
	var hasHandoff atomic.Bool
	var mutex sync.Mutex
	var reads errgroup.Group
	for shard := range in.store.Peers.ShardStores {
		if peer := in.store.Peers.GetPeer(shard); peer != nil {
			reads.Go(func() error {
				histories, _ := recovery.ReadHistories(ctx, peer, "true")
				if len(histories) == 0 || histories[0].Lifecycle.Mode == change.ModeStopped {
					return nil
				}
				mutex.Lock()
				sinkCursor = max(sinkCursor, histories[0].Cursor)
				mutex.Unlock()
				if histories[0].Epoch <= change.InitialEpoch {
					return nil
				}
				isAborted, err := in.witness.IsAborted(ctx, &histories[0])
				if err == nil && !isAborted {
					hasHandoff.Store(true)
				}
				return err
			})
		}
	}
	if err := reads.Wait(); !hasHandoff.Load() {
		return false, sinkCursor, err
	}
	return true, sinkCursor, nil
}

// isOwnerForTotal reports whether the total table has released its shard to a store that is not installed, which then
// comes from a backup that predates the split.
func (in *StoreInstaller) isOwnerForTotal(ctx context.Context) (bool, error) {
	total := in.store.Options.Source
	if total == nil {
		return false, nil
	}
	histories, err := recovery.ReadHistories(ctx, total, "shard = $1 AND NOT ownership.is_owner", int(in.store.Options.Log))
	return len(histories) > 0, err
}

// buildTableLock returns SQL that takes the strongest lock first, because raising a lock could deadlock with the application.
// The application's statements queue behind the request, so it waits only briefly.
func buildTableLock(tables string) string {
	return "SET LOCAL lock_timeout = '200ms'; DO " + pgtable.QuoteLiteral("BEGIN LOCK "+tables+"; EXCEPTION WHEN undefined_table THEN END") + "; "
}

func (in *StoreInstaller) installMetadata(ctx context.Context, connection *pgx.Conn) error {
	s := in.store
	mapping, err := s.Catalog.LoadMapping(ctx, connection)
	if err != nil {
		return err
	}
	table := mapping.Table.QuotedName()
	script, undo := meta.MetadataScript+meta.TablesScript+apply.HeldRowScript, []string{"DROP TABLE IF EXISTS " + table}
	if s.HasLog() {
		script += capture.LogTablesScript
	}
	script += buildMigrationScript(nil) + buildFunctionScript(s)
	script, err = s.ExpandScript(ctx, connection, script, "{shard_key_type}", mapping.GetShardKeyType())
	if err != nil {
		return err
	}
	if s.Options.Log != change.TotalLog && mapping.CanAddScanIndex() {
		script += "CREATE INDEX ON " + table + " (" + mapping.BuildScanOrder() + ")"
	}
	if _, err := connection.Exec(ctx, script); err != nil {
		return err
	}
	if s.Options.Log == change.TotalLog {
		// The first lock delays no statement of the application.
		if _, err := connection.Exec(ctx, "LOCK "+strings.Join(s.ListTableNames(), ", ")+" IN SHARE UPDATE EXCLUSIVE MODE; "+
			"SET LOCAL lock_timeout = '200ms'; "+s.Expand(meta.FlagNeedsSequenceLimits.BuildInsert())); err != nil {
			return err
		}
		undo = []string{} // widen_replica_identity() records the identity if it changes it.
	}
	batch := &pgx.Batch{}
	batch.Queue(s.Expand("INSERT INTO {meta}.store (format_version, log, shard_count, description, is_loaded, undo, has_fence) "+
		"VALUES ($1, $2, $3, '', $4, $5, $6)"),
		meta.FormatVersion, int(s.Options.Log), s.Options.ShardCount, s.Options.Log == change.TotalLog, undo, s.Options.Log >= 0)
	switch {
	case s.Options.Log == change.TotalLog:
		batch.Queue(s.Expand(widenRequiredIdentities))
		batch.Queue(s.Expand("SELECT {meta}.restore_publication()"))
	case s.HasLog():
		batch.Queue(s.Expand("SELECT {meta}.restore_capture(), {meta}.restore_publication()"))
	}
	batch.Queue(s.Expand("SELECT {meta}.accept_partitions(), {meta}.record_definition()"))
	state := change.NewState(s.Options.Log, s.Shards)
	for i := range state.Shards {
		shard := &state.Shards[i]
		batch.Queue(s.Expand("INSERT INTO {meta}.state VALUES ($1, $2)"), shard.Shard, meta.EncodeShardState(state, i, 0))
		batch.Queue(s.Expand("INSERT INTO {meta}.ownership VALUES ($1, $2, $3)"), shard.Shard, shard.Epoch, state.Owns(shard))
	}
	if err := connection.SendBatch(ctx, batch).Close(); err != nil {
		return err
	}
	if script, err = s.ExpandScript(ctx, connection, buildDeferredScript()); err == nil {
		_, err = connection.Exec(ctx, script)
	}
	return err
}

// Prepare installs the store, and continues the history that other sinks remember from before an Uninstall:
// the log resumes above their cursors, and the total table's shards in their epochs.
func (in *StoreInstaller) Prepare(ctx context.Context, others []*change.State) error {
	if err := in.continueHistory(ctx, others); err != nil {
		return err
	}
	return widenMemberIdentities(ctx, in.store) // An earlier call may have ended before this step of the installation.
}

func (in *StoreInstaller) continueHistory(ctx context.Context, others []*change.State) error {
	s := in.store
	return s.States.Update(ctx, s.Shards, func(t *meta.Transaction) error {
		t.Batch.Queue("SELECT pg_advisory_xact_lock($1, $2)", s.GetLockClass(), meta.CommitLock)
		t.Batch.Queue(s.Expand("SELECT position FROM {meta}.log_head")).QueryRow(func(row pgx.Row) error { return row.Scan(&t.State.Head) })
		if err := t.Flush(ctx); err != nil {
			return err
		}
		head := t.State.Head
		for _, other := range others {
			if cursor := other.FindCursor(s.Options.Log); cursor != nil {
				head = max(head, cursor.Position)
			}
			for _, known := range other.Shards {
				shard := t.State.FindShard(known.Shard)
				if s.Options.Log == change.TotalLog && shard.Epoch == change.InitialEpoch && change.OwnerLog(known.Shard, known.Epoch) == change.TotalLog {
					shard.Epoch = known.Epoch
				}
			}
		}
		if head > t.State.Head {
			t.Batch.Queue(s.Expand("UPDATE {meta}.log_head SET position = $1 FROM {meta}.store WHERE NOT has_had_slot"), head+head%2)
		}
		return nil
	})
}
