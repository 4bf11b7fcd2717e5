package tabledef

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// partitionPlan is how a table's partitions have to change. Its lists have each parent before its children.
type partitionPlan struct {
	actual []pgddl.Partition
	// added and renamed are expected partitions, and removed are actual ones.
	added, renamed, removed []pgddl.Partition
}

func (p *partitionPlan) isEmpty() bool { return len(p.added)+len(p.renamed)+len(p.removed) == 0 }

// restrictToAttachments leaves the changes that need not wait for the table's readers. A new partition locks the
// default partition of its parent, and may need the bound or the name of one that is yet to be removed or renamed.
func (p *partitionPlan) restrictToAttachments() {
	p.added = slices.DeleteFunc(p.added, func(added pgddl.Partition) bool {
		return len(p.renamed)+len(p.removed) > 0 ||
			slices.ContainsFunc(p.actual, func(sibling pgddl.Partition) bool { return sibling.IsDefault && sibling.ParentPath == added.ParentPath })
	})
	p.renamed, p.removed = nil, nil
}

// planPartitions compares the table with expected. A table that the application may use only gains partitions.
func planPartitions(
	ctx context.Context, connection *pgx.Conn, bound *meta.Binding, state *change.State, expected []pgddl.Partition,
) (plan partitionPlan, err error) {
	if plan.actual, err = pgddl.ListPartitions(ctx, connection, bound.Table.OID); err != nil {
		return plan, err
	}
	isSinkOnly := state.Self >= 0 && !state.Owns(&state.Shards[0]) && state.Shards[0].Fence == 0
	fitsExpected := "false"
	for _, partition := range expected {
		if found := pgddl.FindPartition(plan.actual, partition.Path); found == nil {
			plan.added = append(plan.added, partition)
		} else if isSinkOnly && found.Name != partition.Name {
			plan.renamed = append(plan.renamed, partition)
		}
		if partition.IsLeaf {
			fitsExpected += " OR " + partition.Condition
		}
	}
	for _, partition := range plan.actual {
		if !isSinkOnly || pgddl.FindPartition(expected, partition.Path) != nil ||
			partition.ParentPath != "" && pgddl.FindPartition(expected, partition.ParentPath) == nil {
			continue
		}
		var awaitsRepair bool
		query := fmt.Sprintf("SELECT EXISTS (SELECT FROM %s WHERE (%s) IS NOT TRUE)", partition.QuotedName, fitsExpected)
		if err := connection.QueryRow(ctx, query, pgx.QueryExecModeExec).Scan(&awaitsRepair); err != nil {
			return plan, err
		} else if !awaitsRepair {
			plan.removed = append(plan.removed, partition)
		}
	}
	return plan, nil
}

// changePartitions gives the table of s with the given number the expected partitions, which peer has.
// It locks the table only if they differ.
func changePartitions(ctx context.Context, s, peer *meta.Store, number int, expected []pgddl.Partition) error {
	state, err := s.States.ReadState(ctx, s.Shards[:1])
	if err != nil {
		return err
	}
	var plan partitionPlan
	err = s.Binder.ConnectBound(ctx, s.Pools.Sink, func(connection *pgx.Conn, bound *meta.Binding) (err error) {
		plan, err = planPartitions(ctx, connection, bound.Tables[number], state, expected)
		return err
	})
	if err != nil || plan.isEmpty() {
		return err
	}
	var blueprint *pgddl.Blueprint
	err = peer.Binder.ConnectBound(ctx, peer.Pools.Sink, func(connection *pgx.Conn, _ *meta.Binding) error {
		group, err := peer.Catalog.DescribeGroup(ctx, connection)
		if err != nil {
			return err
		}
		blueprint, err = pgddl.ReadBlueprint(ctx, connection, group)
		return err
	})
	if err != nil {
		return err
	}
	attempt := func(onlyAttaches bool) error {
		return s.States.Update(ctx, s.Shards, func(t *meta.Transaction) error {
			installer := TableDefinition{s}.NewInstaller(blueprint, t.Connection)
			c := &partitionChange{Transaction: t, store: s, installer: installer, onlyAttaches: onlyAttaches}
			return t.WithTable(t.Tables[number], func() error { return c.apply(ctx, expected) })
		})
	}
	err = attempt(false)
	if plan.restrictToAttachments(); conn.HasSQLState(err, conn.LockNotAvailable) && !plan.isEmpty() {
		return attempt(true)
	}
	return err
}

// partitionChange is a transaction that changes the partitions and keeps every row, with its version. The rows that
// are in the way go to the table moved_row and back: those of a removed partition, and those that a default partition
// took before their own existed.
type partitionChange struct {
	*meta.Transaction
	partitionPlan
	store     *meta.Store
	installer *pgddl.Installer
	// onlyAttaches is true after a reader has kept the table's exclusive lock from an earlier attempt.
	onlyAttaches bool
}

func (c *partitionChange) execute(ctx context.Context, statements ...string) error {
	_, err := c.Connection.Exec(ctx, strings.Join(statements, ";\n"))
	return err
}

func (c *partitionChange) apply(ctx context.Context, expected []pgddl.Partition) (err error) {
	// An earlier change by the user must get its repair before accept_table_partitions takes this one as harmless.
	var fault *string
	var oldLinks []string
	c.MarkReplicated()
	c.Batch.Queue(c.store.Expand("SELECT {meta}.lock_table(CASE WHEN $1 THEN 'SHARE ROW EXCLUSIVE' ELSE 'ACCESS EXCLUSIVE' END, $2::oid)"),
		c.onlyAttaches, c.Table.OID)
	meta.QueueColumnCheck(c.Transaction, c.store)
	QueueTriggerCheck(c.Transaction, c.store)
	c.Batch.Queue(c.store.Expand(followPartitionsQuery), listKeyExpressions(c.Binding)).
		QueryRow(func(row pgx.Row) error { return row.Scan(&fault) })
	c.Batch.Queue(c.store.Expand("SELECT array_agg(link) FROM {meta}.list_partition_tree($1::oid)"), c.Table.OID).
		QueryRow(func(row pgx.Row) error { return row.Scan(&oldLinks) })
	if err := c.Flush(ctx); err != nil {
		return err
	} else if fault != nil {
		return failure.New(failure.Halted, "the table of %s %s", c.store.Name, *fault)
	}
	if c.partitionPlan, err = planPartitions(ctx, c.Connection, c.Binding, c.State.State, expected); err != nil {
		return err
	}
	if c.onlyAttaches {
		c.restrictToAttachments()
	}
	if err := c.execute(ctx, c.listRemovalStatements()...); err != nil {
		return err
	}
	if err := c.createPartitions(ctx); err != nil {
		return err
	}
	acceptance := c.store.Expand("SELECT {meta}.accept_table_partitions($1::oid, $2)")
	if _, err := c.Connection.Exec(ctx, acceptance, c.Table.OID, oldLinks); err != nil {
		return err
	}
	return c.execute(ctx, c.ExpandFragments(`
		SELECT {meta}.widen_replica_identity(), {meta}.fence_partitions();
		INSERT INTO {table} ({columns}) OVERRIDING SYSTEM VALUE SELECT {columns} FROM {meta}.moved_row;
		UPDATE {meta}.row_version SET shard = shard WHERE key IN (SELECT tablesplit_key FROM {meta}.moved_row);
		DROP TABLE {meta}.moved_row`))
}

// buildMove returns the statements that move the rows of partition that satisfy condition to moved_row.
func (c *partitionChange) buildMove(partition *pgddl.Partition, condition string) string {
	return c.ExpandFragments(`INSERT INTO {meta}.moved_row SELECT {columns},
		(SELECT v.key FROM {meta}.row_version v WHERE v.key = {key} AND `+meta.IsCurrentEntry+`)`) +
		fmt.Sprintf(" FROM %[1]s stored WHERE %[2]s; DELETE FROM %[1]s WHERE %[2]s", partition.QuotedName, condition)
}

// listRemovalStatements frees the bounds and the names that the expected partitions need.
func (c *partitionChange) listRemovalStatements() []string {
	statements := []string{c.ExpandFragments(`SELECT {meta}.widen_replica_identity();
		CREATE UNLOGGED TABLE {meta}.moved_row AS SELECT {columns}, NULL::bytea AS tablesplit_key FROM {table} WITH NO DATA`)}
	for _, removed := range c.removed {
		statements = append(statements, c.buildMove(&removed, "true"),
			"ALTER TABLE "+c.getParentName(&removed)+" DETACH PARTITION "+removed.QuotedName, "DROP TABLE "+removed.QuotedName)
		c.actual = slices.DeleteFunc(c.actual, func(p pgddl.Partition) bool { return p.Path == removed.Path })
	}
	// Two partitions can exchange their names.
	var finalRenames []string
	for index, renamed := range c.renamed {
		found := pgddl.FindPartition(c.actual, renamed.Path)
		schemaPrefix, temporary := pgtable.Quote(found.SchemaName)+".", fmt.Sprint("tablesplit_renamed_", index)
		statements = append(statements, "ALTER TABLE "+found.QuotedName+" RENAME TO "+temporary)
		finalRenames = append(finalRenames, "ALTER TABLE "+schemaPrefix+temporary+" RENAME TO "+pgtable.Quote(renamed.Name))
		found.QuotedName = schemaPrefix + pgtable.Quote(renamed.Name)
	}
	return append(statements, finalRenames...)
}

// getParentName returns the quoted name that the parent of partition has in this table, or nothing if it is missing.
func (c *partitionChange) getParentName(partition *pgddl.Partition) string {
	if partition.ParentPath == "" {
		return c.Table.QuotedName()
	} else if parent := pgddl.FindPartition(c.actual, partition.ParentPath); parent != nil {
		return parent.QuotedName
	}
	return ""
}

// createPartitions skips a partition whose bound overlaps that of one that has to stay. It returns the server's error
// if the transaction would then change nothing.
func (c *partitionChange) createPartitions(ctx context.Context) error {
	const invalidObjectDefinition = "42P17"
	var names []string
	var overlapErr error
	for _, added := range c.added {
		if c.getParentName(&added) == "" {
			continue
		}
		err := meta.RunInSavepoint(ctx, c.Transaction, func() error { return c.createPartition(ctx, added) })
		if conn.HasSQLState(err, invalidObjectDefinition) {
			overlapErr = failure.New(failure.Refused, "%s: %s", c.store.Name, conn.DescribeError(err))
		} else if err != nil {
			return err
		} else if c.actual[len(c.actual)-1].Name == added.Name {
			names = append(names, added.Name)
		}
	}
	if overlapErr != nil && len(names)+len(c.removed)+len(c.renamed) == 0 {
		return overlapErr
	}
	err := c.installer.CompletePartitions(ctx, names)
	for _, refused := range c.installer.ListRefusals() {
		c.store.Options.Logger.Warn(refused.Message, "store", c.store.Name, "fix", refused.Fix)
	}
	return err
}

// freeNameQuery returns $2, with a number if a relation in schema $1 has that name, as a detached partition does.
const freeNameQuery = `SELECT candidate FROM generate_series(0, 1000) number,
	LATERAL (SELECT CASE number WHEN 0 THEN $2 ELSE format('%s_%s', left($2, 40), number) END) named(candidate)
	WHERE to_regclass(format('%I.%I', $1::text, candidate)) IS NULL LIMIT 1`

func (c *partitionChange) createPartition(ctx context.Context, added pgddl.Partition) error {
	schemaName := c.store.Options.SchemaName
	if err := c.Connection.QueryRow(ctx, freeNameQuery, schemaName, added.Name).Scan(&added.Name); err != nil {
		return err
	}
	added.QuotedName = pgtable.Quote(schemaName, added.Name)
	var statements []string
	for _, sibling := range c.actual {
		if sibling.IsDefault && sibling.ParentPath == added.ParentPath {
			statements = append(statements, c.buildMove(&sibling, added.Condition))
		}
	}
	creation := fmt.Sprintf("CREATE TABLE %s PARTITION OF %s %s", added.QuotedName, c.getParentName(&added), added.Definition)
	if c.onlyAttaches {
		creation = fmt.Sprintf(`CREATE TABLE %[1]s (LIKE %[2]s INCLUDING DEFAULTS INCLUDING CONSTRAINTS INCLUDING GENERATED
			INCLUDING STORAGE INCLUDING COMPRESSION) %[3]s; ALTER TABLE %[2]s ATTACH PARTITION %[1]s %[4]s`,
			added.QuotedName, c.getParentName(&added), added.KeyClause, strings.TrimSuffix(added.Definition, added.KeyClause))
	}
	err := c.execute(ctx, append(statements, creation, "ALTER TABLE "+added.QuotedName+" OWNER TO "+pgtable.Quote(c.Table.Owner))...)
	if err == nil {
		c.actual = append(c.actual, added)
	}
	return err
}
