// Package source runs the proxy's own queries on the source database, as tablesplit's role. They read only the
// catalogs and the split's metadata, and hold no lock between statements.
package source

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route/catalogquery"
)

const (
	connectionCount = 3
	queryTimeout    = 10 * time.Second
	// connectTimeout applies to each host, so that queryTimeout leaves time for the next.
	connectTimeout = 3 * time.Second
)

// Options configures a Source.
type Options struct {
	Database *pgxpool.Config
	// MetadataSchema is the split's schema, which exists from `start` until `abort`.
	MetadataSchema string
	Group          route.Group
	// MayHaveHandedOff reports that a running split may have moved a shard. A source without a fence may then be a
	// restored backup. Without needsCurrentAnswer it does not wait, and its answer can be old.
	MayHaveHandedOff func(needsCurrentAnswer bool) bool
	// OnPrimaryChange is called with the address of a new primary.
	OnPrimaryChange func(address string)
}

// Source is safe for concurrent use.
type Source struct {
	options Options
	pool    *pgxpool.Pool
	// primaryStartTime identifies a server, which can have several addresses.
	primaryStartTime atomic.Int64
	// lifetime ends at Interrupt.
	lifetime  context.Context
	Interrupt context.CancelFunc
	// Each of these limits the server to one read of pg_locks at a time.
	writeLockReads    batcher[[]writeLocks]
	advisoryLockReads batcher[[]advisoryLock]
	// routingLoader belongs to the Catalog's running read.
	routingLoader catalogquery.Loader

	Ownership    *OwnershipGuard
	Catalog      *Catalog
	LockingReads *LockingReads
}

// Open returns a Source without connecting.
func Open(options Options) (*Source, error) {
	s := &Source{options: options, routingLoader: catalogquery.Loader{Group: options.Group, MetadataSchema: options.MetadataSchema}}
	s.lifetime, s.Interrupt = context.WithCancel(context.Background())
	config := options.Database.Copy()
	config.MaxConns, config.AfterConnect = connectionCount, s.recordPrimary
	if config.ConnConfig.ConnectTimeout == 0 {
		config.ConnConfig.ConnectTimeout = connectTimeout
	}
	for name, value := range map[string]string{
		"application_name": "tablesplit proxy", "client_encoding": "UTF8", "search_path": "pg_catalog", "jit": "off",
		"default_transaction_isolation": "read committed",
		// In a deadlock with DDL of the split, the proxy is the one to give way.
		"lock_timeout": "50ms",
	} {
		config.ConnConfig.RuntimeParams[name] = value
	}
	var err error
	if s.pool, err = pgxpool.NewWithConfig(context.Background(), config); err != nil {
		return nil, err
	}
	s.Ownership, s.Catalog, s.LockingReads = newOwnershipGuard(s), newCatalog(s), newLockingReads(s)
	s.writeLockReads.read, s.advisoryLockReads.read = s.readWriteLocks, s.readAdvisoryLocks
	return s, nil
}

// Close ends the connections.
func (s *Source) Close() {
	s.Interrupt()
	_ = s.LockingReads.Confirm() // After Interrupt it only closes its connection.
	s.pool.Close()
}

func (s *Source) recordPrimary(ctx context.Context, connection *pgx.Conn) error {
	var startTime time.Time
	if err := connection.QueryRow(ctx, "SELECT pg_postmaster_start_time()").Scan(&startTime); err != nil {
		return err
	}
	if previous := s.primaryStartTime.Swap(startTime.UnixMicro()); previous != 0 && previous != startTime.UnixMicro() {
		s.options.OnPrimaryChange(connection.PgConn().Conn().RemoteAddr().String())
	}
	return nil
}

// runQueries calls run, and once more on a new connection if the first one turns out to be lost or times out.
func (s *Source) runQueries(run func(context.Context, *pgx.Conn) error) (err error) {
	for range 2 {
		var isLost bool
		if isLost, err = s.runOnce(run); !isLost {
			return err
		}
		s.pool.Reset()
	}
	return err
}

func (s *Source) runOnce(run func(context.Context, *pgx.Conn) error) (isLost bool, err error) {
	ctx, cancel := context.WithTimeout(s.lifetime, queryTimeout)
	defer cancel()
	connection, err := s.pool.Acquire(ctx)
	if err != nil {
		return false, err
	}
	defer connection.Release()
	err = run(ctx, connection.Conn())
	return err != nil && connection.Conn().IsClosed(), err
}

// ReadConnectionLimit returns the number of connections that the server allows ordinary roles.
func (s *Source) ReadConnectionLimit() (limit int, err error) {
	const query = `SELECT current_setting('max_connections')::int - current_setting('reserved_connections')::int
		- current_setting('superuser_reserved_connections')::int`
	err = s.runQueries(func(ctx context.Context, connection *pgx.Conn) error {
		return connection.QueryRow(ctx, query).Scan(&limit)
	})
	return limit, err
}

// Role is what decides whether a role can log in, and with which defaults.
type Role struct {
	// Version changes with the role's OID, password, expiry, right to connect, defaults and login triggers.
	// It is "" for no role.
	Version string
	// Verifier is pg_authid.rolpassword, if CanReadVerifier and it has not expired.
	Verifier        string
	CanReadVerifier bool
	// Settings has NAME=VALUE for each default of the role or the database that the role can set itself, the strongest last.
	Settings []string
}

const roleQuery = `SELECT concat_ws(' ', oid, rolcanlogin, rolsuper, rolvaliduntil < now(),
		has_database_privilege(oid, current_database(), 'CONNECT'),
		(SELECT string_agg(oid || evtenabled::text, '' ORDER BY oid) FROM pg_event_trigger WHERE evtevent = 'login'),
		(SELECT string_agg(setconfig::text, '' ORDER BY setrole, setdatabase) FROM pg_db_role_setting
			WHERE setrole IN (0, pg_roles.oid)
				AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))))
	FROM pg_roles WHERE rolname = $1::text`

const roleSettingsQuery = `ARRAY(SELECT entry FROM pg_db_role_setting, unnest(setconfig) entry, split_part(entry, '=', 1) name
	WHERE setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = $1::text))
		AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
		AND name NOT IN ('default_tablespace', 'temp_tablespaces') AND coalesce(
			(SELECT context = 'user' OR context = 'superuser' AND category !~ '^(Reporting|Statistics|Developer)|Shared'
					AND known.name !~ '^lc_|\.' AND has_parameter_privilege((SELECT oid FROM pg_roles WHERE rolname = $1::text), known.name, 'SET')
				FROM pg_settings known WHERE lower(known.name) = lower(split_part(entry, '=', 1))),
			name = 'role' OR strpos(name, '.') > 0)
	ORDER BY setrole, setdatabase)`

const verifierQuery = `SELECT coalesce(rolpassword, '') FROM pg_authid
	WHERE rolname = $1::text AND (rolvaliduntil < now()) IS NOT TRUE`

// ReadRole returns the current state of a role.
func (s *Source) ReadRole(name string) (role Role, err error) {
	err = s.runQueries(func(ctx context.Context, connection *pgx.Conn) error {
		query := "SELECT coalesce((" + roleQuery + "), ''), " + roleSettingsQuery +
			", has_column_privilege('pg_authid', 'rolpassword', 'SELECT')"
		err := connection.QueryRow(ctx, query, name).Scan(&role.Version, &role.Settings, &role.CanReadVerifier)
		if err != nil || !role.CanReadVerifier {
			return err
		}
		if err := connection.QueryRow(ctx, verifierQuery, name).Scan(&role.Verifier); !errors.Is(err, pgx.ErrNoRows) {
			return err
		}
		return nil
	})
	role.Version += role.Verifier
	return role, err
}

// LockWait is an edge of the server's graph of lock waits, between two process IDs.
type LockWait struct{ WaiterID, BlockerID uint32 }

// ListLockWaits needs no privilege.
func (s *Source) ListLockWaits() ([]LockWait, error) {
	return queryRows[LockWait](s, "SELECT pid, unnest(pg_blocking_pids(pid)) FROM pg_locks WHERE NOT granted")
}
