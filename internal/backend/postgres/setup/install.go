package setup

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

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
	prior, err := in.readPriorHistory(ctx)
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
		if err := in.installMetadata(ctx, connection, prior.inheritedEpochs); err != nil {
			return err
		}
		if err := recovery.RecordShardCreation(ctx, s, connection, prior.hasHandoff); err != nil {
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
		if prior.sinkCursor != 0 {
			if _, err := connection.Exec(ctx, s.Expand("SELECT {meta}.jump_log($1)"), prior.sinkCursor); err != nil {
				return err
			}
		}
		if prior.hasHandoff {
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

// buildTableLock returns SQL that takes the strongest lock first, because raising a lock could deadlock with the application.
// The application's statements queue behind the request, so it waits only briefly.
func buildTableLock(tables string) string {
	return "SET LOCAL lock_timeout = '200ms'; DO " + pgtable.QuoteLiteral("BEGIN LOCK "+tables+"; EXCEPTION WHEN undefined_table THEN END") + "; "
}

func (in *StoreInstaller) installMetadata(ctx context.Context, connection *pgx.Conn, inheritedEpochs map[int]uint32) error {
	s := in.store
	// The installation's lock keeps two clusters from both passing this check.
	if problems, err := tabledef.ListOverlaps(ctx, s, connection); err != nil {
		return err
	} else if len(problems) > 0 {
		return failure.New(failure.Halted, "%s: %s", s.Name, problems[0])
	}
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
		if epoch, isInherited := inheritedEpochs[shard.Shard]; isInherited {
			shard.Epoch = epoch
			batch.Queue(s.Expand(recovery.RaiseFirstEpoch), shard.Shard, epoch)
		}
		batch.Queue(s.Expand("INSERT INTO {meta}.state VALUES ($1, $2)"), shard.Shard, meta.EncodeShardState(state, i, 0))
		batch.Queue(s.Expand("INSERT INTO {meta}.ownership VALUES ($1, $2, $3)"), shard.Shard, shard.Epoch, state.Owns(shard))
	}
	batch.Queue(s.Expand(adoptSavedWrites))
	if err := recovery.QueueFirstEpochCopy(ctx, s, batch); err != nil {
		return err
	}
	if err := connection.SendBatch(ctx, batch).Close(); err != nil {
		return err
	}
	if script, err = s.ExpandScript(ctx, connection, buildDeferredScript()); err == nil {
		_, err = connection.Exec(ctx, script)
	}
	return err
}
