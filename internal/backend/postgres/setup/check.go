package setup

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/capture"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

var (
	//go:embed check_server.sql
	serverProblemsQuery string
)

// CheckStore returns the problems of the store's server, and for the total table those of the table. It changes nothing.
func CheckStore(ctx context.Context, s *meta.Store) ([]catalog.Problem, error) {
	check := storeCheck{store: s}
	err := s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) error {
		return check.run(ctx, connection)
	})
	return check.problems, err
}

// storeCheck collects the problems of one store.
type storeCheck struct {
	store *meta.Store
	// blueprint, unless it is nil, is rehearsed, or compared with the table of an installed store.
	blueprint *pgddl.Blueprint
	// estimate, unless it is nil, is measured in the rehearsal.
	estimate *durationEstimate
	// isPreflight allows the steps that scan tables or only advise, which an installation leaves out.
	isPreflight bool
	// followsSibling means that an earlier shard of the database stands for this one in the rehearsal, unless this one's
	// schema exists. The rehearsals of a database run one at a time, and would repeat one result.
	followsSibling bool
	// hasSkippedRehearsal is the outcome of followsSibling. rehearsalProblems are those of problems that a rehearsal found.
	hasSkippedRehearsal bool
	rehearsalProblems   []catalog.Problem
	problems            []catalog.Problem
}

func (c *storeCheck) addBlocking(message, fix string) {
	c.problems = append(c.problems, catalog.Problem{IsBlocking: true, Message: message, Fix: fix})
}

func (c *storeCheck) addAll(problems []catalog.Problem, err error) error {
	c.problems = append(c.problems, problems...)
	return err
}

func (c *storeCheck) run(ctx context.Context, connection *pgx.Conn) error {
	s := c.store
	err := c.addAll(pgtable.QueryStructs[catalog.Problem](ctx, connection, serverProblemsQuery,
		s.HasLog(), capture.UnlimitedWAL.Message, capture.UnlimitedWAL.Fix))
	if err == nil && s.HasLog() {
		err = c.checkReplicationPrivilege(ctx, connection)
	}
	if err == nil {
		err = c.addAll(checkKeptWrites(ctx, s, connection))
	}
	if err != nil {
		return err
	}
	if s.Options.Log == change.TotalLog {
		return c.checkSource(ctx, connection)
	}
	return c.checkTarget(ctx, connection)
}

// checkReplicationPrivilege asks the server, because a managed service lets a role replicate without the attribute.
func (c *storeCheck) checkReplicationPrivilege(ctx context.Context, connection *pgx.Conn) error {
	var hasAttribute bool
	err := connection.QueryRow(ctx, "SELECT rolsuper OR rolreplication FROM pg_roles WHERE rolname = current_user").
		Scan(&hasAttribute)
	if err != nil || hasAttribute {
		return err
	}
	config := connection.Config().Config
	config.RuntimeParams["replication"] = "database"
	sender, err := pgconn.ConnectConfig(ctx, &config)
	if err == nil {
		return sender.Close(ctx)
	}
	// Any other cause, such as too few senders, has a problem of its own.
	if role := pgtable.Quote(config.User); conn.HasSQLState(err, conn.InsufficientPrivilege) {
		c.addBlocking(
			"the role cannot use replication slots (a managed service has a role for that, such as rds_replication)",
			"ALTER ROLE "+role+" REPLICATION",
		)
	}
	return nil
}

func (c *storeCheck) checkSource(ctx context.Context, connection *pgx.Conn) error {
	s := c.store
	group, err := s.Catalog.DescribeGroup(ctx, connection)
	if errors.Is(err, pgtable.ErrNotFound) {
		c.addBlocking(strings.TrimPrefix(err.Error(), s.Name+": "),
			"correct the table's name in cluster.yaml, or the source's url or schema")
		return nil
	} else if err != nil {
		return err
	}
	if err := c.addAll(tabledef.TableCheck{Store: s, Connection: connection}.ListProblems(ctx, group)); err != nil {
		return err
	}
	if err := c.addAll(tabledef.ListOverlaps(ctx, s, connection)); err != nil {
		return err
	}
	table := group[0].Table
	c.checkMapping(table)
	if err := c.checkGroup(ctx, connection, group); err != nil {
		return err
	}
	sequences, err := group.ReadDividedSequences(ctx, connection)
	if err != nil {
		return err
	}
	for _, sequence := range sequences {
		c.problems = append(
			c.problems,
			catalog.CheckSequence(sequence, sequence.Table, connection.Config().User, s.Options.ShardCount)...)
	}
	if err := c.addAll(catalog.CheckUnattachedSequences(ctx, connection, table)); err != nil {
		return err
	}
	if err := c.addAll(catalog.CheckSequenceRanges(ctx, connection, group, s.Options.ShardCount)); err != nil {
		return err
	}
	return c.addAll(tabledef.RelaxedConstraints{Store: s}.Check(ctx, connection, group))
}

func (c *storeCheck) checkMapping(table *pgtable.Table) {
	shardKey, name := c.store.Options.Schema.Definition().ShardKey, table.QuotedName()
	if len(table.PrimaryKey) == 0 {
		c.addBlocking("table "+name+" has no primary key", "ALTER TABLE "+name+" ADD PRIMARY KEY (...)")
		return
	}
	mapping, err := pgtable.NewMapping(table, c.store.Options.Schema.GetLatest())
	if err != nil {
		for line := range strings.SplitSeq(err.Error(), "\n") {
			c.addBlocking(
				line,
				"make the schema in cluster.yaml match the table; cluster init --postgresql-source derives it",
			)
		}
		return
	}
	if column := table.FindColumn(shardKey); !mapping.HasSQLShardKey() {
		c.addBlocking(fmt.Sprintf("shard key %q has type %s", shardKey, column.SQLType),
			"choose an integer, numeric(p, s), text, char, enum, uuid, boolean, date, timestamp, cidr or macaddr column")
	} else if !column.IsNotNull {
		c.addBlocking(fmt.Sprintf("shard key %q may be NULL", shardKey),
			"ALTER TABLE "+name+" ALTER "+pgtable.Quote(shardKey)+" SET NOT NULL")
	}
	if !mapping.HasRangeIndex() && !mapping.HasOrderedPrimaryKey() && !mapping.CanAddScanIndex() {
		c.problems = append(c.problems, catalog.Problem{Fix: "for a large table, put another column first in the primary key",
			Message: "the primary key's type does not sort by bytes, so verify can read every shard " +
				"in full for each range, which is slow above a few gigabytes"})
	}
	c.problems = append(c.problems, catalog.CheckBinaryColumns(mapping)...)
}

func (c *storeCheck) checkTarget(ctx context.Context, connection *pgx.Conn) error {
	s := c.store
	var tableNames []string
	for _, member := range s.Group.Tables {
		tableNames = append(tableNames, member.Name)
	}
	existingNames, err := pgtable.QueryValues[string](ctx, connection, `SELECT relname::text
		FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = $1 AND relname = ANY($2::name[]) ORDER BY 1`,
		s.Options.SchemaName, tableNames)
	if err != nil {
		return err
	}
	switch isInstalled, err := s.Catalog.IsInstalled(ctx, connection); {
	case err != nil:
		return err
	case len(existingNames) > 0 && !isInstalled:
		c.addBlocking("table "+pgtable.Quote(s.Options.SchemaName, existingNames[0])+" exists already, and tablesplit creates it",
			"configure another schema or database, or drop the table if its rows are not needed")
		return nil
	case c.blueprint == nil:
		return nil
	case isInstalled:
		return c.addAll(tabledef.TableDefinition{Store: s}.Compare(ctx, connection, c.blueprint))
	default:
		return c.rehearse(ctx, connection, s.ListTableNames()[0])
	}
}

func (c *storeCheck) rehearse(ctx context.Context, connection *pgx.Conn, tableName string) error {
	s := c.store
	if c.followsSibling {
		var hasSchema bool
		const query = "SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = $1)"
		if err := connection.QueryRow(ctx, query, s.Options.SchemaName).Scan(&hasSchema); !hasSchema {
			c.hasSkippedRehearsal = true
			return err
		}
	}
	installer := tabledef.TableDefinition{Store: s}.NewInstaller(c.blueprint, connection)
	for _, sequence := range c.blueprint.Sequences {
		installer.SequenceRanges[sequence.Column.Sequence] = pgddl.SequenceRange{First: 1, Last: 2}
	}
	var loadSample func() error
	if c.estimate != nil && !slices.ContainsFunc(c.problems, func(problem catalog.Problem) bool { return problem.IsBlocking }) {
		// If the source's rows cannot be read, its own check says why.
		if c.estimate.readSample(ctx, s.Options.Source) == nil {
			loadSample = func() error { return c.estimate.loadSample(ctx, connection, tableName) }
		}
	}
	rehearsal, err := installer.Rehearse(ctx, loadSample)
	if loadSample != nil {
		c.estimate.loadDuration = rehearsal.LoadDuration
	}
	c.rehearsalProblems = catalog.ConvertDifferences(rehearsal.Differences)
	return c.addAll(c.rehearsalProblems, err)
}
