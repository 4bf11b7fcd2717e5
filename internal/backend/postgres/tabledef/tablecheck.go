package tabledef

import (
	"context"
	_ "embed"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// roundTripConstraintPrefix starts the name of a check constraint that enforces a pgtable.RoundTripCheck.
const roundTripConstraintPrefix = "tablesplit_exact_"

// TableCheck finds what would make the copies of a table differ. DDL can introduce that at any time, so it runs at the
// start, in each migration and before each handoff.
type TableCheck struct {
	Store      *meta.Store
	Connection *pgx.Conn
	// AcceptsUnvalidated lets a constraint that is NOT VALID enforce a pgtable.RoundTripCheck.
	AcceptsUnvalidated bool
	// Role is tablesplit's, unless Connection has that.
	Role string
}

// ListProblems returns those of every table of group.
func (c TableCheck) ListProblems(ctx context.Context, group pgddl.Group) (problems []catalog.Problem, err error) {
	for number, table := range group {
		found, err := c.listTableProblems(ctx, table)
		if err != nil {
			return nil, err
		}
		if len(group) > 1 {
			found = append(found, checkGroupTable(group, number)...)
		}
		for _, problem := range found {
			if number > 0 && !strings.HasPrefix(problem.Message, "table ") {
				problem.Message = "in table " + table.QuotedName() + ", " + problem.Message
			}
			problems = append(problems, problem)
		}
	}
	return problems, nil
}

func (c TableCheck) listTableProblems(ctx context.Context, table pgddl.GroupTable) ([]catalog.Problem, error) {
	query := pgtable.BuildUsedTypes("$1") + strings.ReplaceAll(tableProblemsQuery, "{partition_tree}", pgtable.BuildPartitionTree("$1"))
	problems, err := pgtable.QueryStructs[catalog.Problem](ctx, c.Connection, query,
		table.OID, table.ShardKey, table.PrimaryKey, table.HasLeafKeys && len(table.PrimaryKey) > 0, c.Role)
	if err != nil {
		return nil, err
	}
	identityProblems, err := catalog.CheckReplicaIdentity(ctx, c.Connection, table.Table, table.Key)
	problems = append(problems, identityProblems...)
	checks := table.ListRoundTripChecks(table.Key)
	if err != nil || len(checks) == 0 {
		return problems, err
	}
	constrainedNames, err := pgtable.QueryValues[string](ctx, c.Connection, `SELECT attname::text FROM pg_constraint
		JOIN pg_attribute ON attrelid = conrelid AND conkey = ARRAY[attnum]
		WHERE conrelid = $1 AND contype = 'c' AND starts_with(conname::text, $2) AND (convalidated OR $3)`,
		table.OID, roundTripConstraintPrefix, c.AcceptsUnvalidated)
	for _, check := range checks {
		if !slices.Contains(constrainedNames, check.ColumnName) {
			problems = append(problems, catalog.Problem{IsBlocking: true,
				Message: fmt.Sprintf("a copy can change the values of column %q, because %s, and no valid constraint excludes those values",
					check.ColumnName, check.Cause),
				Fix: fmt.Sprintf("ALTER TABLE %s ADD CONSTRAINT %s CHECK (%s)",
					table.QuotedName(), pgtable.Quote(roundTripConstraintPrefix+check.ColumnName), check.Condition)})
		}
	}
	return problems, err
}

// RequireNoProblem returns Refused with every blocking problem of the table's present definition.
func (c TableCheck) RequireNoProblem(ctx context.Context) error {
	group, err := c.Store.Catalog.DescribeGroup(ctx, c.Connection)
	if err != nil {
		return err
	}
	problems, err := c.ListProblems(ctx, group)
	var reasons []string
	for _, problem := range problems {
		if problem.IsBlocking {
			reasons = append(reasons, c.Store.Name+": "+problem.String())
		}
	}
	if err != nil || len(reasons) == 0 {
		return err
	}
	return failure.New(failure.Refused, "%s", strings.Join(reasons, "\n"))
}

// replicaTriggerQuery selects a trigger or a rule of the table that fires under session_replication_role = replica.
// Its second column omits the triggers that fire at the end of the statement.
const replicaTriggerQuery = `WITH tree AS (SELECT relation FROM {meta}.list_relations())
SELECT min(description), min(description) FILTER (WHERE NOT is_after)
FROM tree, LATERAL (
  SELECT 'trigger', tgname, tgtype & 2 = 0 AND NOT tgdeferrable FROM pg_trigger
    WHERE tgrelid = relation AND tgenabled IN ('A', 'R')
    AND NOT tgisinternal AND tgname !~ '^[!~]?tablesplit_'
  UNION ALL SELECT 'rule', rulename, false FROM pg_rewrite
    WHERE ev_class = relation AND ev_enabled IN ('A', 'R')) enabled(kind, name, is_after),
  format('%s %I, which would change the replicated rows. To resume, run ALTER TABLE %s ENABLE %s %I',
    kind, name, relation, upper(kind), name) description`

// QueueTriggerCheck fails t if a trigger or a rule of the user has fired for the replicated rows that t has written.
// t must hold a lock on the table. A combined copy never becomes a write side, so it may have such triggers.
func QueueTriggerCheck(t *meta.Transaction, s *meta.Store) {
	if !s.HasLog() {
		return
	}
	QueueTriggerCheckUnless(t, s, new(bool))
}

// QueueTriggerCheckUnless is QueueTriggerCheck that accepts AFTER triggers if *hasNoNestedWrites is true by then.
func QueueTriggerCheckUnless(t *meta.Transaction, s *meta.Store, hasNoNestedWrites *bool) {
	t.Batch.Queue(s.Expand(replicaTriggerQuery)).QueryRow(func(row pgx.Row) error {
		var description, descriptionWithoutAfter *string
		err := row.Scan(&description, &descriptionWithoutAfter)
		if *hasNoNestedWrites {
			description = descriptionWithoutAfter
		}
		if description == nil {
			return err
		}
		return failure.New(failure.Halted, "the table of %s has %s", s.Name, *description)
	})
}

//go:embed check_table.sql
var tableProblemsQuery string
