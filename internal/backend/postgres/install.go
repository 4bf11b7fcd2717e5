package postgres

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// storeInstaller creates and drops a store's objects in its database.
type storeInstaller struct{ store *Store }

// install adds the metadata schema and the publication, and creates the table of a shard or a combined copy.
func (in *storeInstaller) install(ctx context.Context, needsSplit bool) error {
	s := in.store
	problems, err := s.Check(ctx)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(problems, func(problem Problem) bool { return problem.IsBlocking }); i >= 0 {
		return failure.New(failure.Halted, "%s: %s", s.name, problems[i])
	}
	createTable, err := tableDefinition{s}.planCreation(ctx)
	if err != nil {
		return err
	}
	var needsConfirmation bool
	var sinkCursor uint64
	if s.options.Log >= 0 {
		needsConfirmation, err = in.isOwnerForTotal(ctx)
	} else {
		needsConfirmation, sinkCursor, err = in.hasShardWithHandoff(ctx)
	}
	if err != nil {
		return err
	}
	err = s.pools.connect(ctx, s.pools.application, func(connection *pgx.Conn) error {
		if _, err := connection.Exec(ctx, pgddl.BeginInstallation); err != nil {
			return err
		}
		if isInstalled, err := s.catalog.isInstalled(ctx, connection); isInstalled || err != nil {
			return err
		}
		if needsSplit {
			if err := s.options.CheckSplit(ctx); err != nil {
				return err
			}
		}
		if err := createTable(connection); err != nil {
			return err
		}
		if err := in.installMetadata(ctx, connection); err != nil {
			return err
		}
		if err := in.recordShardCreation(ctx, connection, needsConfirmation); err != nil {
			return err
		}
		if err := adoptReceipts(ctx, s, connection); err != nil {
			return err
		}
		if sinkCursor != 0 && s.options.Version.IsActive(clusterversion.V3) {
			if _, err := connection.Exec(ctx, s.expand("SELECT {meta}.jump_log($1)"), sinkCursor); err != nil {
				return err
			}
		}
		if needsConfirmation {
			if _, err := connection.Exec(ctx, s.expand(requireConfirmation)); err != nil {
				return err
			}
		}
		// An earlier release would not complete the installation after a crash.
		if !s.options.Version.IsActive(clusterversion.V3) {
			if err := in.limitSequencesOnce(ctx, connection); err != nil {
				return err
			}
		}
		_, err := connection.Exec(ctx, "COMMIT")
		return err
	})
	if err != nil {
		return err
	}
	s.confirmer.requested.Notify()
	return in.completeInstallation(ctx)
}

// completeInstallation limits the total table's sequences, unless that is done. It must precede the creation of a shard,
// and a handoff. The application locks the table and its sequences in either order, so under load the installation's
// own transaction would never get both locks.
func (in *storeInstaller) completeInstallation(ctx context.Context) error {
	s := in.store
	return ignoreNotInstalled(s.binder.connectMetadata(ctx, s.pools.application, func(connection *pgx.Conn, _ *binding) error {
		if isNeeded, err := flagNeedsSequenceLimits.isSet(ctx, s, connection); !isNeeded {
			return err
		}
		err := beginUnderInstallLock(ctx, connection)
		if err == nil {
			err = checkStoredState(ctx, s, connection, (*change.State).CheckRetain)
		}
		if err == nil {
			err = in.limitSequencesOnce(ctx, connection)
		}
		if err == nil {
			_, err = connection.Exec(ctx, "COMMIT")
		}
		return err
	}))
}

func (in *storeInstaller) limitSequencesOnce(ctx context.Context, connection *pgx.Conn) error {
	s := in.store
	deleted, err := connection.Exec(ctx, s.expand(limitSequenceWait+flagNeedsSequenceLimits.buildDelete()))
	if err != nil || deleted.RowsAffected() == 0 {
		return err
	}
	table, err := s.catalog.describeTable(ctx, connection)
	if err != nil {
		return err
	}
	sequences, err := pgddl.ReadDividedSequences(ctx, connection, table)
	if err != nil {
		return err
	}
	return limitSequences(ctx, s, connection, sequences)
}

// hasShardWithHandoff reports whether a total table that is not installed comes from a backup that predates the split.
// A shard that does not answer is left out, because its database need not exist before the split starts.
// sinkCursor is the shards' highest position in the log that the table has lost, or 0.
func (in *storeInstaller) hasShardWithHandoff(ctx context.Context) (_ bool, sinkCursor uint64, _ error) {
	var hasHandoff atomic.Bool
	var mutex sync.Mutex
	var reads errgroup.Group
	for shard := range in.store.peers.shardStores {
		if peer := in.store.peers.getPeer(shard); peer != nil {
			reads.Go(func() error {
				histories, _ := peer.confirmer.readHistories(ctx, "true")
				if len(histories) == 0 || histories[0].Lifecycle.Mode == change.ModeStopped {
					return nil
				}
				mutex.Lock()
				sinkCursor = max(sinkCursor, histories[0].cursor)
				mutex.Unlock()
				if histories[0].Epoch <= change.InitialEpoch {
					return nil
				}
				isAborted, err := in.store.confirmer.witness.isAborted(ctx, &histories[0])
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
func (in *storeInstaller) isOwnerForTotal(ctx context.Context) (bool, error) {
	total := in.store.options.Source
	if total == nil {
		return false, nil
	}
	histories, err := total.confirmer.readHistories(ctx, "shard = $1 AND NOT ownership.is_owner", int(in.store.options.Log))
	return len(histories) > 0, err
}

// buildTableLock returns SQL that takes the strongest lock first, because raising a lock could deadlock with the application.
// The application's statements queue behind the request, so it waits only briefly.
func (in *storeInstaller) buildTableLock() string {
	table := pgtable.Quote(in.store.options.SchemaName, in.store.options.Schema.Definition().Table)
	return "SET LOCAL lock_timeout = '200ms'; DO " + pgtable.QuoteLiteral("BEGIN LOCK "+table+"; EXCEPTION WHEN undefined_table THEN END")
}

// expandScript replaces the placeholders of the SQL files, and each further pair of strings.
func (in *storeInstaller) expandScript(
	ctx context.Context, connection *pgx.Conn, script string, pairs ...string,
) (string, error) {
	s := in.store
	// From version 18, a replica identity must not contain an unpublished generated column.
	var publicationOptions string
	err := connection.QueryRow(ctx, `SELECT CASE WHEN current_setting('server_version_num')::int >= 180000
		THEN 'WITH (publish_generated_columns = stored)' ELSE '' END`).Scan(&publicationOptions)
	definition := s.options.Schema.Definition()
	var keyNames []string
	for _, name := range definition.PrimaryKey {
		keyNames = append(keyNames, pgtable.QuoteLiteral(name))
	}
	table := pgtable.Quote(s.options.SchemaName, definition.Table)
	pairs = append(pairs, "{table}", table, "{table_literal}", pgtable.QuoteLiteral(table),
		"{meta_literal}", pgtable.QuoteLiteral(s.metadata), "{publication_options}", publicationOptions,
		"{shard_count}", fmt.Sprint(s.options.ShardCount), "{is_shard}", fmt.Sprint(s.options.Log >= 0),
		"{shard_key}", pgtable.Quote(definition.ShardKey),
		"{shard_key_literal}", pgtable.QuoteLiteral(definition.ShardKey), "{log}", fmt.Sprint(int(s.options.Log)),
		"{used_types}", pgtable.BuildUsedTypes("to_regclass("+pgtable.QuoteLiteral(table)+")"),
		"{full_identity_obstacles}", buildFullIdentityObstacles("to_regclass("+pgtable.QuoteLiteral(table)+")"),
		"{identity_pattern}", pgtable.QuoteLiteral(identityPattern),
		"{identity_indexes}", buildIdentityIndexes("leaf.oid", "ARRAY["+strings.Join(keyNames, ", ")+"]"),
		"{text_settings}", pgtable.FormatTextSettings(" SET %s = '%s'"),
		"{first_position}", fmt.Sprint(s.states.newState().Head), "{min_jump}", fmt.Sprint(change.MinJump))
	return s.expand(script, append(pairs, bodyTag, chooseBodyTag(pairs))...), err
}

func (in *storeInstaller) installMetadata(ctx context.Context, connection *pgx.Conn) error {
	s := in.store
	mapping, err := s.catalog.loadMapping(ctx, connection)
	if err != nil {
		return err
	}
	var identity string
	table := mapping.Table.QuotedName()
	err = connection.QueryRow(ctx, `SELECT CASE relreplident WHEN 'd' THEN 'DEFAULT' WHEN 'n' THEN 'NOTHING' WHEN 'f' THEN 'FULL' ELSE coalesce('USING INDEX ' || (SELECT quote_ident(i.relname)
		FROM pg_index JOIN pg_class i ON i.oid = indexrelid WHERE indrelid = $1 AND indisreplident), 'NOTHING') END FROM pg_class WHERE oid = $1`,
		mapping.Table.OID).Scan(&identity)
	if err != nil {
		return err
	}
	script, undo := metadataScript+tablesScript+heldRowScript, []string{"DROP TABLE IF EXISTS " + table}
	if s.hasLog() {
		script += logTablesScript
	}
	format, pairs := formatVersion, []string{"{shard_key_type}", mapping.GetShardKeyType()}
	if !s.options.Version.IsActive(clusterversion.V2) {
		format, script, pairs = 1, s.buildFirstReleaseScript(), append(pairs, s.listFirstReleasePairs(mapping)...)
	}
	if script, err = in.expandScript(ctx, connection, script+s.buildFunctionScript(format), pairs...); err != nil {
		return err
	}
	if s.options.Log != change.TotalLog && mapping.CanAddScanIndex() {
		script += "CREATE INDEX ON " + table + " (" + mapping.BuildScanOrder() + ")"
	}
	if _, err := connection.Exec(ctx, script); err != nil {
		return err
	}
	if s.options.Log == change.TotalLog {
		// The first lock delays no statement of the application.
		if _, err := connection.Exec(ctx, "LOCK "+table+" IN SHARE UPDATE EXCLUSIVE MODE; SET LOCAL lock_timeout = '200ms'; "+
			s.expand(flagNeedsSequenceLimits.buildInsert())); err != nil {
			return err
		}
		// In format 2, widen_replica_identity() records the identity only if it changes it.
		if undo = []string{}; format == 1 {
			undo = append(undo, "ALTER TABLE IF EXISTS "+table+" REPLICA IDENTITY "+identity)
		}
	}
	batch := &pgx.Batch{}
	batch.Queue(s.expand("INSERT INTO {meta}.store (format_version, log, shard_count, description, is_loaded, undo, has_fence) "+
		"VALUES ($1, $2, $3, {meta}.describe_table(), $4, $5, $6)"),
		format, int(s.options.Log), s.options.ShardCount, s.options.Log == change.TotalLog, undo, s.options.Log >= 0 || format == 1)
	if s.hasLog() {
		batch.Queue(s.expand("SELECT {meta}.restore_capture(), {meta}.restore_publication()"))
	}
	batch.Queue(s.expand("SELECT {meta}.accept_partitions(), {meta}.find_alteration()"))
	state := change.NewState(s.options.Log, s.shards)
	for i := range state.Shards {
		shard := &state.Shards[i]
		batch.Queue(s.expand("INSERT INTO {meta}.state VALUES ($1, $2)"), shard.Shard, encodeShardState(state, i, 0))
		batch.Queue(s.expand("INSERT INTO {meta}.ownership VALUES ($1, $2, $3)"), shard.Shard, shard.Epoch, state.Owns(shard))
	}
	if err := connection.SendBatch(ctx, batch).Close(); err != nil || !s.options.Version.IsActive(clusterversion.V3) {
		return err
	}
	if script, err = in.expandScript(ctx, connection, buildDeferredScript()); err == nil {
		_, err = connection.Exec(ctx, script)
	}
	return err
}

// Prepare installs the store, and continues the history that other sinks remember from before an Uninstall:
// the log resumes above their cursors, and the total table's shards in their epochs.
func (s *Store) Prepare(ctx context.Context, others []*change.State) error {
	if err := s.upgrade.convertIfActive(ctx); err != nil {
		return err
	}
	return s.states.update(ctx, s.shards, func(t *transaction) error {
		t.batch.Queue("SELECT pg_advisory_xact_lock($1, $2)", s.getLockClass(), commitLock)
		t.batch.Queue(s.expand("SELECT position FROM {meta}.log_head")).QueryRow(func(row pgx.Row) error { return row.Scan(&t.state.Head) })
		if err := t.flush(ctx); err != nil {
			return err
		}
		head := t.state.Head
		for _, other := range others {
			if cursor := other.FindCursor(s.options.Log); cursor != nil {
				head = max(head, cursor.Position)
			}
			for _, known := range other.Shards {
				shard := t.state.FindShard(known.Shard)
				if s.options.Log == change.TotalLog && shard.Epoch == change.InitialEpoch && change.OwnerLog(known.Shard, known.Epoch) == change.TotalLog {
					shard.Epoch = known.Epoch
				}
			}
		}
		if head > t.state.Head {
			t.batch.Queue(s.expand("UPDATE {meta}.log_head SET position = $1 FROM {meta}.store WHERE NOT has_had_slot AND format_version > 1"), head+head%2)
		}
		return nil
	})
}
