package migrate

import (
	"context"
	_ "embed"
	"encoding/hex"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/singleflight"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

// ClientTransactionScript follows the other function scripts of a store that has a log.
//
//go:embed client_transaction.sql
var ClientTransactionScript string

// These queries run with the search_path of a client, so they qualify every name.
const (
	// catalogWritesQuery has a row if the session may have written to a catalog since it was last idle. The counters
	// include subtransactions, and the transactions that a procedure has committed.
	catalogWritesQuery = `SELECT 1 FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.<) 16384 AND relkind OPERATOR(pg_catalog.=) 'r'
		AND (NOT pg_catalog.current_setting('track_counts')::pg_catalog.bool
			OR greatest(pg_catalog.pg_stat_get_xact_tuples_inserted(oid), pg_catalog.pg_stat_get_xact_tuples_updated(oid),
				pg_catalog.pg_stat_get_xact_tuples_deleted(oid)) OPERATOR(pg_catalog.>) 0) LIMIT 1`
	// The parameter and the rights are in hexadecimal, because the client can have any encoding.
	digestQuery = `SELECT table_digest, object_digest, {meta}.encode_role_rights()
		FROM {meta}.digest_definition(pg_catalog.convert_from(pg_catalog.decode($1, 'hex'), 'UTF8')::pg_catalog.jsonb)`
)

// definition is the source's committed catalog at one time. It is immutable.
type definition struct {
	baseline
	// usedObjects, the digests and roleRights are the argument and the results of digestQuery.
	usedObjects, tableDigest, objectDigest, roleRights string
	// serverID is the source's, and ownRole is tablesplit's role there.
	serverID, ownRole string
	// readTime precedes the read of the digests.
	readTime time.Time
}

// definitionCache reads the baseline only after the digests have changed, because that waits for the tables' locks.
type definitionCache struct {
	reads singleflight.Group
	last  atomic.Pointer[definition]
	// lastFailure is nil after a read that has succeeded.
	lastFailure atomic.Pointer[readFailure]
}

type readFailure struct {
	err  error
	time time.Time
}

// get returns a definition that was current at most maxAge before the call. The read waits only briefly for a table's
// lock. Unless maxAge is 0, a recent error is returned again, so that few statements wait even that long.
func (c *definitionCache) get(ctx context.Context, m Migrator, maxAge time.Duration) (*definition, error) {
	for oldestTime := time.Now().Add(-maxAge); ; {
		if last := c.last.Load(); last != nil && !last.readTime.Before(oldestTime) {
			return last, nil
		}
		if failed := c.lastFailure.Load(); failed != nil && time.Since(failed.time) < 5*maxAge {
			return nil, failed.err
		}
		select {
		case result := <-c.reads.DoChan("", func() (any, error) { return nil, c.refresh(m) }):
			if result.Err != nil {
				return nil, result.Err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (c *definitionCache) refresh(m Migrator) (err error) {
	defer func() {
		if c.lastFailure.Store(nil); err != nil {
			c.lastFailure.Store(&readFailure{err, time.Now()})
		}
	}()
	ctx, cancel := context.WithTimeout(m.cluster.Total.Lifetime, time.Minute)
	defer cancel()
	if last := c.last.Load(); last != nil {
		current, err := m.readDigests(ctx, last.usedObjects)
		if err != nil {
			return err
		}
		if current.tableDigest == last.tableDigest && current.objectDigest == last.objectDigest {
			current.baseline = last.baseline
			c.last.Store(current)
			return nil
		}
	}
	current, err := m.readDefinition(ctx)
	if err == nil {
		c.last.Store(current)
	}
	return err
}

func (m Migrator) readDigests(ctx context.Context, usedObjects string) (read *definition, err error) {
	source := m.cluster.Total
	err = source.Binder.ConnectMetadata(ctx, source.Pools.Sink, func(connection *pgx.Conn, _ *meta.Binding) error {
		read = &definition{usedObjects: usedObjects, readTime: time.Now()}
		return read.scanDigests(ctx, source, connection)
	})
	return read, err
}

func (d *definition) scanDigests(ctx context.Context, source *meta.Store, connection *pgx.Conn) error {
	return connection.QueryRow(ctx, source.Expand("SELECT *, "+serverIDColumn+", current_user FROM ("+digestQuery+") digests"), d.usedObjects).
		Scan(&d.tableDigest, &d.objectDigest, &d.roleRights, &d.serverID, &d.ownRole)
}

// readDefinition reads the digests before the baseline, so that the next refresh notices a change between them.
func (m Migrator) readDefinition(ctx context.Context) (read *definition, err error) {
	source := m.cluster.Total
	err = source.Binder.ConnectMetadata(ctx, source.Pools.Sink, func(connection *pgx.Conn, _ *meta.Binding) error {
		read = &definition{readTime: time.Now()}
		group, err := source.Catalog.DescribeGroup(ctx, connection)
		if err != nil {
			return err
		}
		usedObjects, err := pgddl.EncodeUsedObjects(ctx, connection, group)
		if err != nil {
			return err
		}
		read.usedObjects = hex.EncodeToString([]byte(usedObjects))
		if err := read.scanDigests(ctx, source, connection); err != nil {
			return err
		}
		a := alteration{store: source, connection: connection, isInstalled: true, isCutOver: true}
		read.baseline, err = a.readBaseline(ctx)
		return err
	})
	return read, err
}
