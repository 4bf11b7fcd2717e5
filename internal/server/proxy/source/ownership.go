package source

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/fence"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
)

// ownershipMaxAge is the age at which GetLast begins another read.
const ownershipMaxAge = time.Second

// A restarted server may have lost a handoff, until tablesplit has confirmed its ownership.
const ownershipQuery = `SELECT (SELECT oid FROM pg_namespace WHERE nspname = $2::text), has_fence,
	ARRAY(SELECT epoch FROM {meta}.ownership ORDER BY shard), NOT EXISTS (SELECT FROM {meta}.ownership
		WHERE is_owner AND (has_fence OR $1) AND confirmed_incarnation <> (SELECT {meta}.get_incarnation()))
	FROM {meta}.store`

var startTime = time.Now()

// getUptime reads only the monotonic clock.
func getUptime() int64 { return int64(time.Since(startTime)) }

// Ownership is what the proxy knows of the write sides. It is immutable, and is replaced only by one that differs.
type Ownership struct {
	// Installation is the OID of the metadata schema, or 0 without a split.
	Installation uint32
	HasFence     bool
	// Epochs has the highest epoch that the proxy has seen for each shard of this split.
	Epochs []uint32
	// IsConfirmed is false while the source may have lost a handoff. It then is the write side of no shard.
	IsConfirmed bool
	// IsDivided means that some shard is cut over.
	IsDivided bool
}

// IsCutOver reports whether a shard's own table is its write side.
func (o *Ownership) IsCutOver(shard int) bool {
	return shard < len(o.Epochs) && change.OwnerLog(shard, o.Epochs[shard]) != change.TotalLog
}

// OwnsEveryShard reports whether the source is the only write side.
func (o *Ownership) OwnsEveryShard() bool { return o.IsConfirmed && !o.IsDivided }

// merge returns the successor of o after a read. An epoch falls only when another split has replaced this one.
func (o *Ownership) merge(read Ownership) *Ownership {
	if read.Installation == o.Installation || !read.IsConfirmed {
		read.Epochs = append(read.Epochs, make([]uint32, max(len(o.Epochs)-len(read.Epochs), 0))...)
		for shard, seen := range o.Epochs {
			if read.Epochs[shard] < seen {
				read.Epochs[shard], read.IsConfirmed = seen, false
			}
		}
	}
	if !read.IsConfirmed && o.Installation != 0 {
		read.Installation = o.Installation
	}
	for shard := range read.Epochs {
		read.IsDivided = read.IsDivided || read.IsCutOver(shard)
	}
	if read.Installation == o.Installation && read.HasFence == o.HasFence && read.IsConfirmed == o.IsConfirmed &&
		slices.Equal(read.Epochs, o.Epochs) {
		return o
	}
	return &read
}

// OwnershipGuard reads the ownership from the source.
//
// The source is current for a statement if it owns every shard at some instant after the statement has arrived: it then
// has every write that was acknowledged before the statement. A handoff between that instant and the statement's
// snapshot hides only concurrent writes, and the fence rejects the statement's own. So such a read needs no lock, and
// delays no handoff.
//
// Until the source has its fence, one read also answers for the next fence.LeaseDuration. See there.
type OwnershipGuard struct {
	source *Source
	query  string
	reads  batcher[*Ownership]
	last   atomic.Pointer[Ownership]
	// leaseEnd and renewalTime are values of getUptime.
	leaseEnd, renewalTime atomic.Int64
	// isInstalled belongs to the running read.
	isInstalled bool
}

func newOwnershipGuard(source *Source) *OwnershipGuard {
	schema := pgx.Identifier{source.options.MetadataSchema}.Sanitize()
	g := &OwnershipGuard{source: source, query: strings.ReplaceAll(ownershipQuery, "{meta}", schema)}
	g.reads.read = g.readOwnership
	g.last.Store(&Ownership{})
	return g
}

// GetLast returns the result of the last read without waiting. hasLease means that it is also current.
func (g *OwnershipGuard) GetLast() (last *Ownership, hasLease bool) {
	now := getUptime()
	if due := g.renewalTime.Load(); now > due && g.renewalTime.CompareAndSwap(due, now+int64(ownershipMaxAge)) {
		g.StartCheck()
	}
	hasLease, last = now < g.leaseEnd.Load(), g.last.Load()
	return last, hasLease && last.OwnsEveryShard()
}

// PeekLast is GetLast without a lease, and starts no read.
func (g *OwnershipGuard) PeekLast() *Ownership { return g.last.Load() }

// StartCheck is Check without waiting for the result.
func (g *OwnershipGuard) StartCheck() { g.reads.requestRead() }

// Check returns the ownership at an instant during the call.
func (g *OwnershipGuard) Check() (*Ownership, error) { return g.reads.awaitRead() }

func (g *OwnershipGuard) readOwnership() (*Ownership, error) {
	readTime := getUptime()
	var read Ownership
	err := g.source.runQueries(func(ctx context.Context, connection *pgx.Conn) (err error) {
		read, err = g.queryOwnership(ctx, connection)
		return err
	})
	if err != nil {
		return nil, err
	}
	merged := g.last.Load().merge(read)
	g.last.Store(merged)
	g.renewalTime.Store(readTime + int64(ownershipMaxAge))
	if merged.OwnsEveryShard() && !merged.HasFence {
		g.renewalTime.Store(readTime + int64(fence.LeaseDuration/2))
		g.leaseEnd.Store(readTime + int64(fence.LeaseDuration))
	}
	return merged, nil
}

func (g *OwnershipGuard) queryOwnership(ctx context.Context, connection *pgx.Conn) (read Ownership, err error) {
	options := &g.source.options
	mayHaveHandedOff := options.MayHaveHandedOff(false)
	if g.isInstalled {
		err = connection.QueryRow(ctx, g.query, mayHaveHandedOff, options.MetadataSchema).
			Scan(&read.Installation, &read.HasFence, &read.Epochs, &read.IsConfirmed)
		if err == nil && !read.IsConfirmed && !read.HasFence {
			read.IsConfirmed = !options.MayHaveHandedOff(true)
		}
		const undefinedTable, undefinedSchema = "42P01", "3F000"
		if !slices.Contains([]string{undefinedTable, undefinedSchema}, pgwire.GetCode(err)) {
			return read, err
		}
	}
	const query = `SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = $1::text)`
	wasInstalled, queryErr := g.isInstalled, err
	if err := connection.QueryRow(ctx, query, options.MetadataSchema).Scan(&g.isInstalled); err != nil {
		return read, err
	}
	switch {
	case !g.isInstalled:
		// An abort may just have removed the schema.
		mayHaveHandedOff = mayHaveHandedOff || g.last.Load().IsDivided
		return Ownership{IsConfirmed: !mayHaveHandedOff || !options.MayHaveHandedOff(true)}, nil
	case wasInstalled:
		return read, queryErr
	default:
		return g.queryOwnership(ctx, connection)
	}
}
