package fence

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/apply"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// While the total table owns only some shards, its unique indexes also cover the replicated rows of the others. Such a row
// may be deleted on its write side already, and must not make a write fail, or make ON CONFLICT skip it.
//
// So a trigger looks for these conflicts before the server does. If it finds one, it takes a ticket from a sequence and waits.
// A splitter answers a ticket once the table has every change that was committed before it. What conflicts then is real,
// unless the row's change is held. The wait times out once the splitters report no progress toward its end.
// The row API does not wait in its lane: it gets the ticket in an error, and presents it with its next attempts.

//go:embed conflict_wait.sql
var conflictWaitScript string

const createConflictWaitTrigger = `SELECT {meta}.lock_table('SHARE ROW EXCLUSIVE', {table_literal}::regclass);
	CREATE OR REPLACE TRIGGER "~tablesplit_wait" BEFORE INSERT OR UPDATE ON {table}
	FOR EACH ROW EXECUTE FUNCTION {meta}.await_replicated_rows{table_suffix}();`

const (
	catchUpPollInterval = 100 * time.Millisecond
	// conflictWaitRefreshInterval is how often the trigger's function is compared with the table's constraints.
	conflictWaitRefreshInterval = 2 * time.Second
	SetCatchUpTicket            = "SELECT set_config('tablesplit.catch_up_ticket', $1, true)"
)

// FindCatchUpTicket returns the ticket in an error of the trigger.
func FindCatchUpTicket(err error) (ticket string, found bool) {
	if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
		return strings.CutPrefix(serverError.Detail, "Catch-up ticket ")
	}
	return "", false
}

// buildConflictWaitFragments returns the parts of conflict_wait.sql that depend on the table, by their placeholders.
// Each of constraints spans shards.
func buildConflictWaitFragments(b *meta.Binding, constraints []catalog.Constraint) map[string]string {
	lookups, comparisons := []string{"SELECT NULL::bytea, 0 WHERE false"}, []string{"true"}
	for _, c := range constraints {
		given := apply.BuildGivenValues(&c, b, "SELECT {computed_columns} FROM (SELECT NEW.*) given")
		comparisons = append(comparisons, fmt.Sprintf("record_image_eq((SELECT ROW(given.*) FROM %s), (SELECT ROW(given.*) FROM %s))",
			given, apply.BuildGivenValues(&c, b, "SELECT {computed_columns} FROM (SELECT OLD.*) given")))
		for _, condition := range apply.ListConflictConditions(&c) {
			lookups = append(lookups, fmt.Sprintf("SELECT found.* FROM %s, LATERAL (SELECT %s FROM %s stored WHERE %s) found WHERE tablesplit_applies",
				given, b.ExpandFragments("{key}, {meta}.compute_shard({format_key}(stored.{shard_key})::text)"), c.Relation, condition))
		}
	}
	return map[string]string{
		"{conflict_lookup}": "conflicting_keys := (SELECT array_agg(DISTINCT other_key) FROM (" + strings.Join(lookups, " UNION ALL ") +
			b.ExpandFragments(") other(other_key, shard) JOIN {meta}.ownership USING (shard) WHERE NOT is_owner);"),
		"{keeps_values}": strings.Join(comparisons, " AND "),
		"{trial_insert}": b.ExpandFragments("INSERT INTO {table} ({columns}) OVERRIDING SYSTEM VALUE SELECT {given} FROM (SELECT NEW.*) given;"),
		"{is_deferrable_declaration}": fmt.Sprintf("is_deferrable boolean := %t;",
			slices.ContainsFunc(constraints, func(c catalog.Constraint) bool { return c.IsDeferrable })),
	}
}

// relaxedTablesQuery selects the main table, and the other tables of the group that can have equal values in two shards.
// Their generated ids alone are not worth a lookup for each row.
const relaxedTablesQuery = `SELECT table_number FROM {meta}.list_tables() WHERE table_number = 0 OR root IN (
	SELECT coalesce(pg_partition_root(relation), relation) FROM {meta}.relaxed_constraint relaxed, to_regclass(relaxed.table_name) relation
	WHERE NOT is_foreign_key)`

// installConflictWait brings the triggers of the total tables up to date with their constraints. It needs a table's lock
// only to create its trigger.
func installConflictWait(ctx context.Context, s *meta.Store) error {
	if s.Options.Log != change.TotalLog {
		return nil
	}
	return s.Binder.ConnectChecked(ctx, s.Pools.Sink, false, func(connection *pgx.Conn, bound *meta.Binding) error {
		numbers, err := pgtable.QueryValues[int](ctx, connection, s.Expand(relaxedTablesQuery))
		for i := 0; i < len(numbers) && err == nil; i++ {
			err = installTableConflictWait(ctx, s, connection, bound.Tables[numbers[i]])
		}
		return err
	})
}

func installTableConflictWait(ctx context.Context, s *meta.Store, connection *pgx.Conn, bound *meta.Binding) error {
	var constraints []catalog.Constraint
	err := pgtable.WithPortableOutput(ctx, connection, func() (err error) {
		constraints, err = catalog.ListConstraints(ctx, connection, bound.Table)
		return err
	})
	if err != nil {
		return err
	}
	constraints = slices.DeleteFunc(constraints, func(c catalog.Constraint) bool { return len(c.Expressions) == 0 || !bound.SpansShards(c) })
	table, suffix := bound.Table.QuotedName(), ""
	if bound.TableNumber > 0 {
		suffix = fmt.Sprint("_", bound.TableNumber)
	}
	replacements := []string{
		"{table_suffix}", suffix, "{table}", table, "{table_literal}", pgtable.QuoteLiteral(table),
		"{shard_key}", pgtable.Quote(s.Group.Tables[bound.TableNumber].ShardKey),
		"{sink_writer_lock}", fmt.Sprint(apply.ComputeLockKey(s, apply.SinkWriterLock)),
		"{ticket_holder_lock}", fmt.Sprint(apply.ComputeLockKey(s, apply.TicketHolderLock)),
	}
	for placeholder, fragment := range buildConflictWaitFragments(bound, constraints) {
		replacements = append(replacements, placeholder, fragment)
	}
	script, err := s.ExpandScript(ctx, connection, conflictWaitScript, replacements...)
	if err != nil {
		return err
	}
	var hasTrigger, isCurrent bool
	err = connection.QueryRow(ctx, `SELECT count(*) > 0, bool_and(strpos($2, prosrc) > 0) IS TRUE
		FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE tgrelid = $1 AND tgname = '~tablesplit_wait'`,
		bound.Table.OID, script).Scan(&hasTrigger, &isCurrent)
	if err != nil || isCurrent || len(constraints) == 0 && !hasTrigger {
		return err
	}
	if !hasTrigger {
		creation, err := s.ExpandScript(ctx, connection, createConflictWaitTrigger, replacements...)
		if err != nil {
			return err
		}
		script += creation
	}
	if err := meta.BeginUnderInstallLock(ctx, connection); err != nil {
		return err
	}
	_, err = connection.Exec(ctx, script+"COMMIT")
	return err
}

// AnswerCatchUpTicketsContinuously serves the writers that wait in the trigger of s, the total table, until ctx ends.
func AnswerCatchUpTicketsContinuously(ctx context.Context, s *meta.Store) {
	var refreshTime time.Time
	for wait.Sleep(ctx, catchUpPollInterval) {
		attemptContext, cancel := context.WithTimeout(ctx, meta.ReaderTimeout)
		isDivided, err := answerCatchUpTickets(attemptContext, s)
		if isDivided && time.Since(refreshTime) > conflictWaitRefreshInterval {
			if err = errors.Join(err, installConflictWait(attemptContext, s)); err != nil && ctx.Err() == nil {
				s.Options.Logger.Warn("cannot serve writes that conflict with replicated rows; retrying", "store", s.Name, "error", err)
			}
			refreshTime = time.Now()
		}
		cancel()
	}
}

// answerCatchUpTickets also reports whether s owns some shards but not all.
func answerCatchUpTickets(ctx context.Context, s *meta.Store) (isDivided bool, err error) {
	var ticket *int64
	var otherShards []int
	err = s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) error {
		var isInstalled bool
		if err := connection.QueryRow(ctx, s.Expand("SELECT to_regclass('{meta}.catch_up_answer') IS NOT NULL")).Scan(&isInstalled); !isInstalled {
			return err
		}
		return connection.QueryRow(ctx, s.Expand(`SELECT ARRAY(SELECT shard FROM {meta}.ownership WHERE NOT is_owner),
			nullif(pg_sequence_last_value('{meta}.catch_up_request'), pg_sequence_last_value('{meta}.catch_up_answer'))`)).Scan(&otherShards, &ticket)
	})
	isDivided = len(otherShards) > 0 && len(otherShards) < len(s.Shards)
	if err != nil || ticket == nil || !isDivided {
		return isDivided, err
	}
	peers, heads := make([]*meta.Store, len(otherShards)), make([]change.ShardVersion, len(otherShards))
	for i, shard := range otherShards {
		peers[i] = s.Peers.GetPeer(shard)
	}
	err = meta.ForEachStore(peers, func(i int, peer *meta.Store) error {
		state, err := peer.Hooks.GetState(ctx)
		if err == nil {
			heads[i] = change.ShardVersion{Shard: otherShards[i], Version: state.GetCheckpoint(&state.Shards[0])}
		}
		return err
	})
	if err == nil {
		err = waitForCatchUp(ctx, s, heads)
	}
	if err != nil {
		return true, err
	}
	// A table that awaits a repair can have a deleted row below its checkpoint.
	if state, err := s.States.ReadState(ctx, s.Shards); err != nil || !state.IsComplete() {
		return true, err
	}
	return true, meta.LogHead{Store: s, Pool: s.Pools.Sink}.Execute(ctx, "SELECT setval('{meta}.catch_up_answer', $1)", *ticket)
}

// waitForCatchUp waits until s has passed heads. It reports progress when the checkpoint of a shard that was behind has risen.
func waitForCatchUp(ctx context.Context, s *meta.Store, heads []change.ShardVersion) error {
	var previous *change.State
	for backoff := (wait.Backoff{MinDelay: 2 * time.Millisecond, MaxDelay: catchUpPollInterval / 2}); ; {
		state, err := s.States.ReadState(ctx, s.Shards)
		if err == nil && previous != nil && slices.ContainsFunc(heads, func(head change.ShardVersion) bool {
			return !previous.HasPassed(head) &&
				previous.GetCheckpoint(previous.FindShard(head.Shard)).Less(state.GetCheckpoint(state.FindShard(head.Shard)))
		}) {
			err = meta.LogHead{Store: s, Pool: s.Pools.Sink}.Execute(ctx, apply.ReportCatchUpProgress)
		}
		if err != nil || state.HasPassed(heads...) {
			return err
		}
		if previous = state; !backoff.Sleep(ctx) {
			return ctx.Err()
		}
	}
}
