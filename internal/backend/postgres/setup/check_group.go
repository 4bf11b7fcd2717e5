package setup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/prepare"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const (
	// rowCheckTimeout is shared by all the scans of one check. `prepare` and the first cutover repeat them without a limit.
	rowCheckTimeout = 15 * time.Second
	// maxReferenceBytes limits the reference tables together, because a sink copies them in one transaction, through memory.
	maxReferenceBytes = 256 << 20
)

// checkGroup finds the problems of the source's tables that only a group can have, and proposes a larger group.
func (c *storeCheck) checkGroup(ctx context.Context, connection *pgx.Conn, group pgddl.Group) error {
	if c.isPreflight {
		if err := c.proposeGroup(ctx, connection, group); err != nil {
			return err
		}
	}
	if len(group) == 1 {
		return nil
	}
	plan, err := prepare.ReadPlan(ctx, connection, group)
	if err != nil {
		return err
	}
	c.problems = slices.Concat(c.problems, plan.ListPathProblems(), plan.ListPendingProblems())
	if err := c.checkReferenceSize(ctx, connection, group); err != nil {
		return err
	}
	if err := c.checkMemberMappings(ctx, connection, group); err != nil || !c.isPreflight {
		return err
	}
	return c.checkRows(ctx, connection, plan)
}

func (c *storeCheck) checkReferenceSize(ctx context.Context, connection *pgx.Conn, group pgddl.Group) error {
	var byteCount int64
	var largest string
	err := connection.QueryRow(ctx, `SELECT coalesce(sum(size), 0)::int8, coalesce((array_agg(oid::regclass::text ORDER BY size DESC))[1], '')
		FROM unnest($1::oid[]) oid, pg_table_size(oid) size`, group[len(group.ListColocated()):].ListOIDs()).Scan(&byteCount, &largest)
	if byteCount > maxReferenceBytes {
		c.addBlocking(fmt.Sprintf("the reference tables have %d MiB together, and the limit is %d MiB", byteCount>>20, maxReferenceBytes>>20),
			"co-locate "+largest+", or leave it out of the group")
	}
	return err
}

// checkMemberMappings finds the tables whose rows the log could not carry. One format serves all tables, and a table
// that needs text would rule out the binary format of another's column.
func (c *storeCheck) checkMemberMappings(ctx context.Context, connection *pgx.Conn, group pgddl.Group) error {
	if slices.ContainsFunc(c.problems, func(problem catalog.Problem) bool { return problem.IsBlocking }) {
		return nil
	}
	main, err := c.store.Catalog.LoadMapping(ctx, connection)
	if err != nil {
		return err
	}
	for number := 1; number < len(group); number++ {
		mapping, err := c.store.Catalog.LoadMemberMapping(ctx, connection, number)
		if err != nil {
			return err
		}
		if opaque := main.ListOpaqueColumns(); mapping.IsText && len(opaque) > 0 {
			c.addBlocking(fmt.Sprintf("column %q is bytes in the schema, and table %s needs the log in text format",
				opaque[0].Name, group[number].QuotedName()), "create the cluster with the schema that cluster init derives")
		}
	}
	return nil
}

func (c *storeCheck) checkRows(ctx context.Context, connection *pgx.Conn, plan *prepare.Plan) error {
	const queryCanceled = "57014"
	isInstalled, err := c.store.Catalog.IsInstalled(ctx, connection)
	if err != nil {
		return err
	}
	deadline := time.Now().Add(rowCheckTimeout)
	for _, check := range plan.ListRowChecks() {
		if isInstalled {
			if isValidated, err := tabledef.IsForeignKeyValidated(ctx, c.store, connection, check.Key); err != nil {
				return err
			} else if isValidated {
				continue
			}
		}
		problem, err := check.Run(ctx, connection, max(time.Until(deadline), rowCheckTimeout/100))
		if conn.HasSQLState(err, queryCanceled) && ctx.Err() == nil {
			problem = &catalog.Problem{Message: fmt.Sprintf("the rows of %s were not checked in %s", check.Key, rowCheckTimeout),
				Fix: "none is needed; `tablesplit prepare` or the first cutover scans them, without holding writes"}
		} else if err != nil {
			return err
		}
		if problem != nil {
			c.problems = append(c.problems, *problem)
		}
	}
	return nil
}

// proposeGroup adds a warning with the flags of the group that the foreign keys suggest, if that is larger than group.
func (c *storeCheck) proposeGroup(ctx context.Context, connection *pgx.Conn, group pgddl.Group) error {
	proposed, err := prepare.ProposeGroup(ctx, connection, group)
	if err != nil || len(proposed) == len(group) {
		return err
	}
	constraints, err := proposed.ListGlobalConstraints(ctx, connection)
	if err != nil {
		return err
	}
	var members []schema.Member
	var addedNames, lostConstraints []string
	slices.SortFunc(proposed[len(group):], func(a, b pgddl.GroupTable) int { return strings.Compare(a.Name, b.Name) })
	for _, table := range proposed {
		members = append(members, schema.Member{Name: table.Name, ShardKey: table.ShardKey})
	}
	for _, table := range proposed[len(group):] {
		addedNames = append(addedNames, pgtable.Quote(table.Name))
	}
	for _, constraint := range constraints {
		if !constraint.IsGenerated {
			lostConstraints = append(lostConstraints, constraint.String())
		}
	}
	loss := "no constraint"
	if len(lostConstraints) > 0 {
		loss = "only " + strings.Join(lostConstraints, "; and ")
	}
	c.problems = append(c.problems, catalog.Problem{
		Message: fmt.Sprintf("foreign keys lead to tables outside the group: %s. With them in it, a cutover would give up %s",
			strings.Join(addedNames, ", "), loss),
		Fix: "create the cluster with " + describeGroup(members)})
	return nil
}
