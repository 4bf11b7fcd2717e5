package source

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/fence"
	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
)

// A restarted server may have lost a handoff, until tablesplit has confirmed its ownership.
const ownershipQuery = `SELECT has_fence, NOT EXISTS (SELECT FROM {meta}.ownership
		WHERE NOT is_owner OR (has_fence OR $1) AND confirmed_incarnation <> (SELECT {meta}.get_incarnation()))
	FROM {meta}.store`

var startTime = time.Now()

// getUptime reads only the monotonic clock.
func getUptime() int64 { return int64(time.Since(startTime)) }

// OwnershipGuard tells whether the source is current for a statement.
//
// It is if it owns every shard at some instant after the statement has arrived: it then has every write that was
// acknowledged before the statement. A handoff between that instant and the statement's snapshot hides only
// concurrent writes, and the fence rejects the statement's own. So the guard needs no lock, and delays no handoff.
//
// Until the source has its fence, one read also answers for the next fence.LeaseDuration. See there.
type OwnershipGuard struct {
	source *Source
	query  string
	reads  batcher[bool]
	// leaseEnd and renewalTime are values of getUptime.
	leaseEnd, renewalTime atomic.Int64
	// isInstalled belongs to the running read.
	isInstalled bool
}

func newOwnershipGuard(source *Source) *OwnershipGuard {
	schema := pgx.Identifier{source.options.MetadataSchema}.Sanitize()
	g := &OwnershipGuard{source: source, query: strings.ReplaceAll(ownershipQuery, "{meta}", schema)}
	g.reads.read = g.readOwnership
	return g
}

// HasLease reports without waiting that the source owns every shard. If it returns false, the caller calls Check.
func (g *OwnershipGuard) HasLease() bool {
	now := getUptime()
	if now >= g.leaseEnd.Load() {
		return false
	}
	if due := g.renewalTime.Load(); now > due && g.renewalTime.CompareAndSwap(due, now+int64(fence.LeaseDuration)) {
		g.StartCheck()
	}
	return true
}

// StartCheck is Check without waiting for the result.
func (g *OwnershipGuard) StartCheck() { g.reads.requestRead() }

// Check reports whether the source owned every shard at an instant during the call.
func (g *OwnershipGuard) Check() (ownsEveryShard bool, err error) { return g.reads.awaitRead() }

func (g *OwnershipGuard) readOwnership() (bool, error) {
	readTime := getUptime()
	var state ownership
	err := g.source.runQueries(func(ctx context.Context, connection *pgx.Conn) (err error) {
		state, err = g.queryOwnership(ctx, connection)
		return err
	})
	if err != nil {
		return false, err
	}
	if state.ownsEveryShard && !state.hasFence {
		g.renewalTime.Store(readTime + int64(fence.LeaseDuration/2))
		g.leaseEnd.Store(readTime + int64(fence.LeaseDuration))
	}
	return state.ownsEveryShard, nil
}

type ownership struct {
	hasFence, ownsEveryShard bool
}

func (g *OwnershipGuard) queryOwnership(ctx context.Context, connection *pgx.Conn) (state ownership, err error) {
	mayHaveHandedOff := g.source.options.MayHaveHandedOff(false)
	if g.isInstalled {
		err = connection.QueryRow(ctx, g.query, mayHaveHandedOff).Scan(&state.hasFence, &state.ownsEveryShard)
		const undefinedTable, undefinedSchema = "42P01", "3F000"
		if !slices.Contains([]string{undefinedTable, undefinedSchema}, pgwire.GetCode(err)) {
			return state, err
		}
	}
	const query = `SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = $1::text)`
	wasInstalled, queryErr := g.isInstalled, err
	if err := connection.QueryRow(ctx, query, g.source.options.MetadataSchema).Scan(&g.isInstalled); err != nil {
		return state, err
	}
	switch {
	case !g.isInstalled:
		// An abort may just have removed the schema.
		return ownership{ownsEveryShard: !mayHaveHandedOff || !g.source.options.MayHaveHandedOff(true)}, nil
	case wasInstalled:
		return state, queryErr
	default:
		return g.queryOwnership(ctx, connection)
	}
}
