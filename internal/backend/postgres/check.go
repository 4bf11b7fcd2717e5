package postgres

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// unlimitedWAL is blocking, because only the server can limit the slot of a splitter that has stopped.
var unlimitedWAL = Problem{IsBlocking: true,
	Message: "max_slot_wal_keep_size is -1, so a stopped splitter's slot would fill the disk; " +
		"choose a size below the free space of pg_wal",
	Fix: "ALTER SYSTEM SET max_slot_wal_keep_size = '100GB'; SELECT pg_reload_conf()"}

var (
	//go:embed check_server.sql
	serverProblemsQuery string
	//go:embed check_table.sql
	tableProblemsQuery string
)

// Check returns the problems of the store's server, and for the total table those of the table. It changes nothing.
func (s *Store) Check(ctx context.Context) ([]Problem, error) {
	check := storeCheck{store: s}
	err := s.pools.connect(ctx, s.pools.application, func(connection *pgx.Conn) error {
		return check.run(ctx, connection)
	})
	return check.problems, err
}

// storeCheck collects the problems of one store.
type storeCheck struct {
	store *Store
	// blueprint, unless it is nil, is rehearsed, or compared with the table of an installed store.
	blueprint *pgddl.Blueprint
	// estimate, unless it is nil, is measured in the rehearsal.
	estimate *durationEstimate
	problems []Problem
}

func (c *storeCheck) addBlocking(message, fix string) {
	c.problems = append(c.problems, Problem{IsBlocking: true, Message: message, Fix: fix})
}

func (c *storeCheck) addAll(problems []Problem, err error) error {
	c.problems = append(c.problems, problems...)
	return err
}

func (c *storeCheck) run(ctx context.Context, connection *pgx.Conn) error {
	s := c.store
	err := c.addAll(pgtable.QueryStructs[Problem](ctx, connection, serverProblemsQuery,
		s.hasLog(), unlimitedWAL.Message, unlimitedWAL.Fix))
	if err == nil && s.hasLog() {
		err = c.checkReplicationPrivilege(ctx, connection)
	}
	if err != nil {
		return err
	}
	if s.options.Log == change.TotalLog {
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
	if role := pgtable.Quote(config.User); hasSQLState(err, insufficientPrivilege) {
		c.addBlocking(
			"the role cannot use replication slots (a managed service has a role for that, such as rds_replication)",
			"ALTER ROLE "+role+" REPLICATION",
		)
	}
	return nil
}

func (c *storeCheck) checkSource(ctx context.Context, connection *pgx.Conn) error {
	s, definition := c.store, c.store.options.Schema.Definition()
	table, err := pgtable.Describe(ctx, connection, s.options.SchemaName, definition.Table)
	if errors.Is(err, pgtable.ErrNotFound) {
		c.addBlocking(err.Error(), "correct schema.table, or the source's url or schema")
		return nil
	} else if err != nil {
		return err
	}
	if err := c.addAll(tableCheck{store: s, connection: connection}.listProblems(ctx, table)); err != nil {
		return err
	}
	c.checkMapping(table)
	sequences, err := pgddl.ReadDividedSequences(ctx, connection, table)
	if err != nil {
		return err
	}
	for _, sequence := range sequences {
		c.problems = append(
			c.problems,
			checkSequence(sequence, table, connection.Config().User, s.options.ShardCount)...)
	}
	if err := c.addAll(checkSequenceRanges(ctx, connection, table, s.options.ShardCount)); err != nil {
		return err
	}
	return c.addAll(relaxedConstraints{s}.check(ctx, connection, table))
}

func (c *storeCheck) checkMapping(table *pgtable.Table) {
	shardKey, name := c.store.options.Schema.Definition().ShardKey, table.QuotedName()
	if len(table.PrimaryKey) == 0 {
		c.addBlocking("table "+name+" has no primary key", "ALTER TABLE "+name+" ADD PRIMARY KEY (...)")
		return
	}
	mapping, err := pgtable.NewMapping(table, c.store.options.Schema.GetLatest())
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
			"choose an integer, text, char, enum or uuid column")
	} else if !column.IsNotNull {
		c.addBlocking(fmt.Sprintf("shard key %q may be NULL", shardKey),
			"ALTER TABLE "+name+" ALTER "+pgtable.Quote(shardKey)+" SET NOT NULL")
	}
	if !mapping.HasRangeIndex() && !mapping.HasOrderedPrimaryKey() && !mapping.CanAddScanIndex() {
		c.problems = append(c.problems, Problem{Fix: "for a large table, put another column first in the primary key",
			Message: "the primary key's type does not sort by bytes, so verify can read every shard " +
				"in full for each range, which is slow above a few gigabytes"})
	}
	c.problems = append(c.problems, checkBinaryColumns(mapping)...)
}

// checkBinaryColumns returns a problem for each column whose binary format could stop a stream.
func checkBinaryColumns(mapping *pgtable.Mapping) (problems []Problem) {
	for _, column := range mapping.ListOpaqueColumns() {
		if !column.HasBinaryIO {
			problems = append(problems, Problem{
				BlocksCutover: true,
				Message: fmt.Sprintf(
					"column %q is bytes in the schema, and some values of type %s have no binary format",
					column.Name,
					column.SQLType,
				),
				Fix: "run `tablesplit abort`, and create the cluster with the schema that cluster init derives",
			})
		}
	}
	return problems
}

func (c *storeCheck) checkTarget(ctx context.Context, connection *pgx.Conn) error {
	s := c.store
	name := pgtable.Quote(s.options.SchemaName, s.options.Schema.Definition().Table)
	var exists bool
	err := connection.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
		WHERE nspname = $1 AND relname = $2)`, s.options.SchemaName, s.options.Schema.Definition().Table).Scan(&exists)
	if err != nil {
		return err
	}
	switch isInstalled, err := s.catalog.isInstalled(ctx, connection); {
	case err != nil:
		return err
	case exists && !isInstalled:
		c.addBlocking("table "+name+" exists already, and tablesplit creates it",
			"configure another schema or database, or drop the table if its rows are not needed")
		return nil
	case c.blueprint == nil:
		return nil
	case isInstalled:
		return c.addAll(tableDefinition{s}.compare(ctx, connection, c.blueprint))
	default:
		return c.rehearse(ctx, connection, name)
	}
}

func (c *storeCheck) rehearse(ctx context.Context, connection *pgx.Conn, tableName string) error {
	s := c.store
	installer := tableDefinition{s}.newInstaller(c.blueprint, connection)
	for _, sequence := range c.blueprint.Sequences {
		installer.SequenceRanges[sequence.Column.Sequence] = pgddl.SequenceRange{First: 1, Last: 2}
	}
	var loadSample func() error
	if c.estimate != nil && !slices.ContainsFunc(c.problems, func(problem Problem) bool { return problem.IsBlocking }) {
		// If the source's rows cannot be read, its own check says why.
		if c.estimate.readSample(ctx, s.options.Source) == nil {
			loadSample = func() error { return c.estimate.loadSample(ctx, connection, tableName) }
		}
	}
	rehearsal, err := installer.Rehearse(ctx, loadSample)
	if loadSample != nil {
		c.estimate.loadDuration = rehearsal.LoadDuration
	}
	return c.addAll(convertDifferences(rehearsal.Differences), err)
}
