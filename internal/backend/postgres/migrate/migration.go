package migrate

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

//go:embed migration.sql
var MigrationScript string

// The application's statements queue behind ALTER TABLE, both while it waits for its lock and while it holds it.
const limitAlteration = "SET LOCAL lock_timeout = '200ms'; SET LOCAL statement_timeout = '1500ms'; " +
	"SET LOCAL idle_in_transaction_session_timeout = '1s'"

// checkFunc returns an error if a migration has ended, and a paused process must change nothing more (R14).
type checkFunc = func(context.Context) error

// Migrator changes the tables of a Cluster. The user's SQL runs only on the source. The other tables follow its
// catalog, as they did when they were created, so they get the same value for now() and need not have its schema's
// name.
type Migrator struct {
	cluster    *meta.Cluster
	awaitTotal AwaitTotalFunc
	// awaitReferences returns once the write sides have every commit of the reference tables.
	awaitReferences func(context.Context) error
	definitions     *definitionCache
	grants          *grantWatch
}

// NewMigrator returns the Migrator of c.
func NewMigrator(c *meta.Cluster, awaitTotal AwaitTotalFunc, awaitReferences func(context.Context) error) Migrator {
	return Migrator{c, awaitTotal, awaitReferences, &definitionCache{}, &grantWatch{}}
}

// listFollowers returns the tables that follow the source's definition.
func (m Migrator) listFollowers() []*meta.Store {
	return slices.Concat(m.cluster.Shards, m.cluster.Copies)
}

// connectToSource calls use with a session that has the role's own settings, as the user's psql would.
// A server error that a retry cannot avoid becomes Refused.
func (m Migrator) connectToSource(ctx context.Context, use func(*pgx.Conn) error) error {
	connection, err := conn.ConnectToURL(ctx, m.cluster.Total.Options.URL)
	if err != nil {
		return m.cluster.Total.Pools.Classify(ctx, err)
	}
	defer connection.Close(ctx)
	switch err = use(connection); {
	case !failure.Is(err, failure.Internal) || ctx.Err() != nil:
		return err
	case conn.HasSQLState(err, "57014"):
		return failure.New(
			failure.Refused,
			"the SQL would block the application for over 1.5 s, as when it reads every row: %v",
			err,
		)
	case conn.IsConnectionError(err), conn.HasSQLState(err, conn.LockNotAvailable, conn.RolledBackClass):
		return m.cluster.Total.Pools.Classify(ctx, err)
	}
	return failure.New(failure.Refused, "the source: %s", conn.DescribeError(err))
}

const recordBuiltIndexes = `INSERT INTO {meta}.script_effect (script_hash, built_indexes)
	SELECT script_hash, $1 FROM {meta}.store WHERE script_hash IS NOT NULL
	ON CONFLICT (script_hash) DO UPDATE SET built_indexes = excluded.built_indexes`

// BuildIndexes builds the indexes of text on the source, and gives each loaded table whatever the source has gained.
func (m Migrator) BuildIndexes(ctx context.Context, text string, checkCurrent checkFunc) error {
	script, err := pgddl.ParseScript(text)
	if err == nil {
		err = m.alterSkippedSinks(ctx, checkCurrent)
	}
	if err != nil {
		return err
	}
	err = m.connectToSource(ctx, func(connection *pgx.Conn) error {
		// A session that waited for the lock would hold a snapshot, for which the build in progress waits.
		var isLocked bool
		err := connection.QueryRow(ctx, `SELECT pg_try_advisory_lock($1, $2) FROM set_config('idle_session_timeout', '5s', false) a,
			set_config('statement_timeout', '0', false) b, set_config('lock_timeout', '0', false) c`,
			m.cluster.Total.GetLockClass(), meta.LoadLock).
			Scan(&isLocked)
		if err == nil && !isLocked {
			return failure.New(failure.Unavailable, "another process is building the indexes of the source")
		} else if err == nil {
			err = checkCurrent(ctx)
		}
		for i := 0; i < len(script.Indexes) && err == nil; i++ {
			err = script.Indexes[i].Build(ctx, connection)
		}
		if err != nil || len(script.Statements)+len(script.Indexes) == 0 {
			return err
		}
		if isInstalled, err := m.cluster.Total.Catalog.IsInstalled(ctx, connection); !isInstalled {
			return err
		}
		_, err = connection.Exec(ctx, m.cluster.Total.Expand(recordBuiltIndexes), fmt.Sprint(script.Indexes))
		return err
	})
	// The source has the rest of the migration even if an index cannot be built.
	if err == nil || failure.Is(err, failure.Refused) {
		err = cmp.Or(m.synchronizeCopies(ctx), err)
	}
	if err != nil && !failure.IsTransient(err) && !failure.Is(err, failure.Superseded) {
		return failure.New(failure.Refused, "every table has the columns of the migration, but not its indexes or other objects: %v", err)
	} else if err != nil {
		return err
	}
	return m.requireRelaxedConstraints(ctx)
}
