package prepare

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Options configures Run.
type Options struct {
	// RowsPerSecond limits the backfill, unless it is 0.
	RowsPerSecond int64
	// ReportProgress is called after each batch. It must not be nil.
	ReportProgress func(Progress)
}

// Progress is the part of a table that the backfill has covered, and the rows that the run has filled in all tables.
type Progress struct {
	Table    string
	Fraction float64
	RowCount int64
}

// Result is what Run has done.
type Result struct {
	// Tables has those whose shard key this run has completed.
	Tables   []string `json:"tables"`
	RowCount int64    `json:"row_count"`
}

type runner struct {
	connection *pgx.Conn
	options    Options
	plan       *Plan
	rowCount   int64
}

// beginSession keeps other runs out. The scans take long, and without JIT the batches do not.
const beginSession = `SELECT pg_try_advisory_lock(hashtext('tablesplit prepare'), 0),
	has_parameter_privilege('session_replication_role', 'SET'), set_config('statement_timeout', '0', false) || set_config('jit', 'off', false)
	|| set_config('search_path', 'pg_catalog', false) || set_config('default_transaction_isolation', 'read committed', false)`

// Run gives each co-located table of source that lacks the shard key that column, and fills it. It continues an
// interrupted run. If the group has a problem that it can know beforehand, it returns Refused and changes nothing.
func Run(ctx context.Context, source *meta.Store, options Options) (result Result, err error) {
	connection, err := conn.ConnectToURL(ctx, source.Options.URL)
	if err != nil {
		return result, err
	}
	defer connection.Close(context.WithoutCancel(ctx))
	r := &runner{connection: connection, options: options}
	if err := r.readPlan(ctx, source); err != nil {
		return result, err
	}
	result.Tables = []string{}
	for index, d := range r.plan.Derivations {
		if d.IsComplete() {
			continue
		}
		err := r.prepareTable(ctx, index)
		if conn.HasSQLState(err, conn.LockNotAvailable) {
			err = fmt.Errorf("a transaction kept a lock for %s, which pg_locks shows; run the command again", conn.LockRetryTimeout)
		}
		if err != nil {
			return result, fmt.Errorf("table %s: %w", d.Table.QuotedName(), err)
		}
		result.Tables, result.RowCount = append(result.Tables, d.Table.Name), r.rowCount
	}
	return result, nil
}

func (r *runner) readPlan(ctx context.Context, source *meta.Store) error {
	var isLocked, maySkipTriggers bool
	if err := r.connection.QueryRow(ctx, beginSession).Scan(&isLocked, &maySkipTriggers, nil); err != nil {
		return err
	} else if !isLocked {
		return failure.New(failure.Refused, "another `tablesplit prepare` is running on this database")
	} else if !maySkipTriggers {
		return failure.New(failure.Refused, "the role cannot skip triggers; fix: GRANT SET ON PARAMETER session_replication_role TO %s",
			r.connection.Config().User)
	}
	group, err := source.Catalog.DescribeGroup(ctx, r.connection)
	if err != nil {
		return err
	}
	if r.plan, err = ReadPlan(ctx, r.connection, group); err != nil {
		return err
	}
	problems, err := tabledef.TableCheck{Store: source, Connection: r.connection}.ListProblems(ctx, group)
	if err != nil {
		return err
	}
	overlaps, err := tabledef.ListOverlaps(ctx, source, r.connection)
	if err != nil {
		return err
	}
	if err := refuseProblems(slices.Concat(problems, overlaps, r.plan.ListPathProblems())); err != nil || len(r.plan.ListPendingProblems()) == 0 {
		return err
	}
	for _, check := range r.plan.ListRowChecks() {
		if problem, err := check.Run(ctx, r.connection, 0); err != nil {
			return err
		} else if problem != nil {
			problems = append(problems, *problem)
		}
	}
	return refuseProblems(problems)
}

func refuseProblems(problems []catalog.Problem) error {
	var reasons []string
	for _, problem := range problems {
		if problem.IsBlocking {
			reasons = append(reasons, problem.String())
		}
	}
	if len(reasons) == 0 {
		return nil
	}
	return failure.New(failure.Refused, "%s", strings.Join(reasons, "\n"))
}

// prepareTable completes the derivation with the given index. Its parent is complete.
func (r *runner) prepareTable(ctx context.Context, index int) error {
	d := &r.plan.Derivations[index]
	listActive := func() []Derivation {
		return slices.DeleteFunc(slices.Clone(r.plan.Derivations), func(other Derivation) bool { return !other.Key.FillsShardKey })
	}
	if !d.Key.FillsShardKey {
		// The application locks the two tables in either order, so each has a transaction of its own.
		if err := r.alterTable(ctx, d.Parent, "SHARE ROW EXCLUSIVE", buildParentTriggers(d.Parent, listActive())); err != nil {
			return err
		}
		d.Key.FillsShardKey = true
		if err := r.alterTable(ctx, d.Table, "ACCESS EXCLUSIVE", r.plan.buildColumnAddition(*d, listActive())); err != nil {
			return err
		}
	}
	if err := r.fillRows(ctx, *d); err != nil {
		return err
	}
	// SET NOT NULL skips its scan under the exclusive lock if a valid constraint proves it. That one's scan blocks no write.
	const dropProof = "ALTER TABLE {table} DROP CONSTRAINT IF EXISTS tablesplit_has_shard_key"
	addProof := d.expand(dropProof + ", ADD CONSTRAINT tablesplit_has_shard_key CHECK ({key} IS NOT NULL) NOT VALID")
	if err := r.alterTable(ctx, d.Table, "ACCESS EXCLUSIVE", addProof); err != nil {
		return err
	}
	if _, err := r.connection.Exec(ctx, d.expand("ALTER TABLE {table} VALIDATE CONSTRAINT tablesplit_has_shard_key; ANALYZE {table} ({key})")); err != nil {
		return err
	}
	return r.alterTable(ctx, d.Table, "ACCESS EXCLUSIVE", d.expand("ALTER TABLE {table} ALTER {key} SET NOT NULL; "+dropProof))
}

// alterTable commits statements under a lock on table. The application's statements queue behind the request for that
// lock, so it is brief. The first lock delays no statement, and its wait is long enough to cancel an autovacuum.
func (r *runner) alterTable(ctx context.Context, table pgddl.GroupTable, lockMode, statements string) error {
	locks := fmt.Sprintf(`SET LOCAL lock_timeout = '2s'; LOCK %[1]s IN SHARE UPDATE EXCLUSIVE MODE;
		SET LOCAL lock_timeout = '200ms'; LOCK %[1]s IN %[2]s MODE; `, table.QuotedName(), lockMode)
	return conn.RetryWhileLocked(ctx, func() error {
		_, err := r.connection.Exec(ctx, locks+statements)
		return err
	})
}
