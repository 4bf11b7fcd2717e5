package proxy

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/source"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// A change of a reference table is visible on the source before the streams have given it to the shards. No statement
// may use the old rows from then on, and none should need the source or a stream while nothing changes. So:
//
//  1. Each shards' database has a version. A writer advances it after its writes, waits for referenceLeaseDuration, and
//     then commits. A restart or a restore, which can lose rows, changes the version too.
//  2. A proxy confirms a version by reading it, finding no writer on the source, and then waiting for the streams. The
//     database then has the commit of each writer that has advanced it so far.
//  3. A statement runs at once within referenceLeaseDuration of a read that has returned the confirmed version. After a
//     read of another version it waits for the streams.
//
// A write that reads no reference table would so depend on the streams for its foreign keys alone. It waits only after a
// restart, and so sees each commit that has been acknowledged.

// referenceLeaseDuration delays each commit of a reference table. A busy proxy reads a version twice in that time.
const referenceLeaseDuration = 100 * time.Millisecond

// referenceState is what the proxy knows of the reference tables in a shards' database.
type referenceState struct {
	// checks reads the version, and returns the greatest use that needs no catch-up.
	checks           *source.SharedWait[referenceUse]
	catchUps         *source.SharedWait[*heldTables]
	confirmedVersion atomic.Pointer[source.ReferenceVersion]
	// leaseStart is when the last read of confirmedVersion began. isRenewing means that hasLease has started another.
	leaseStart atomic.Pointer[time.Time]
	isRenewing atomic.Bool
}

func (p *Proxy) initializeReferenceState(d *database) {
	state, metadata := &d.references, d.sides[0].metadata
	var shards []int
	for _, member := range d.sides {
		shards = append(shards, member.shard)
	}
	state.checks = source.NewSharedWait(func() (referenceUse, error) {
		defer state.isRenewing.Store(false)
		startTime := time.Now()
		version, err := d.catalog.ReadReferenceVersion(metadata)
		if err != nil {
			return 0, err
		}
		confirmed := state.confirmedVersion.Load()
		if confirmed != nil && *confirmed == version {
			state.leaseStart.Store(&startTime)
			return readsReferences, nil
		}
		state.catchUps.Start()
		if confirmed != nil && confirmed.Incarnation == version.Incarnation {
			return checksReferences, nil
		}
		return 0, nil
	})
	state.catchUps = source.NewSharedWait(func() (*heldTables, error) {
		return nil, p.retryCatchUp(func(ctx context.Context, epochs []uint32) error {
			version, err := d.catalog.ReadReferenceVersion(metadata)
			if confirmed := state.confirmedVersion.Load(); err != nil || confirmed != nil && *confirmed == version {
				return err
			}
			hasWriter, err := p.source.HasReferenceWriter(true)
			if err != nil {
				return err
			}
			if err := p.options.Streams.AwaitReferences(ctx, epochs, shards); err != nil {
				return err
			}
			if hasWriter {
				version.CommitCount = -1 // Only the incarnation is confirmed.
			}
			state.confirmedVersion.Store(&version)
			return nil
		})
	})
}

// hasLease starts a renewal once half of the lease has passed.
func (r *referenceState) hasLease() bool {
	start := r.leaseStart.Load()
	if start == nil {
		return false
	}
	age := time.Since(*start)
	if age > referenceLeaseDuration/2 && age < referenceLeaseDuration && !r.isRenewing.Swap(true) {
		r.checks.Start()
	}
	return age < referenceLeaseDuration
}

// confirmReferencesEarly keeps the first statement after a cutover or a change from depending on the streams.
func (p *Proxy) confirmReferencesEarly(ctx context.Context) {
	for wait.Sleep(ctx, spareInterval) {
		ownership := p.source.Ownership.PeekLast()
		for _, d := range p.databases[1:] {
			if ownership.IsDivided || ownership.Installation != 0 && d.references.confirmedVersion.Load() == nil {
				d.references.checks.Start()
			}
		}
	}
}

// referenceUse says how a statement on a shard depends on the reference tables.
type referenceUse uint8

const (
	// checksReferences needs the commits that have been acknowledged, and readsReferences all that are visible.
	checksReferences referenceUse = iota + 1
	readsReferences
)

// findReferenceUse returns 0 if a statement of plan cannot depend on a reference table.
func (s *session) findReferenceUse(plan *route.Plan) referenceUse {
	switch {
	case len(s.proxy.options.Group.ReferenceTables) == 0:
		return 0
	case s.hasSnapshotIsolation() && plan.Has(route.ReadsShard) && s.routing.transaction.bound == nil:
		// The statement's snapshot serves the later ones, which no wait could change.
		return readsReferences
	case plan.Has(route.ReadsReference) && !s.hasSnapshotIsolation():
		return readsReferences
	case plan.Has(route.ReadsReference | route.WritesShard):
		return checksReferences
	default:
		return 0
	}
}

// confirmReferences returns once the database of the session's server connection has the commits that use needs. A lease
// may be older than a restart, and so serves no new connection.
func (s *session) confirmReferences(use referenceUse) error {
	server := s.server
	state := &server.database.references
	if use == 0 || server.hasCurrentReferences && (use == checksReferences || state.hasLease()) {
		return nil
	}
	var confirmedUse referenceUse
	err := s.runOwnQuery(func() (err error) {
		confirmedUse, _, err = state.checks.Await(nil)
		return err
	})
	if err == nil && confirmedUse < use {
		_, err = s.awaitStreams(state.catchUps)
	}
	server.hasCurrentReferences = server.hasCurrentReferences || err == nil
	return err
}

// mayWriteReferences includes code that the planner cannot see into.
func (p *Proxy) mayWriteReferences(plan *route.Plan) bool {
	return len(p.options.Group.ReferenceTables) > 0 &&
		(plan.Has(route.WritesReference) || plan.Kind == route.CrossShardRead && plan.Has(route.WritesSource))
}

// detectPreparedReferenceChange precedes a commit. A COMMIT PREPARED can come from any session, so only the prepared
// transaction's locks show that it has written a reference table.
func (s *session) detectPreparedReferenceChange(found *subject) error {
	if found.plan.Control != route.TwoPhase || found.text.Names[0] != "commit" || len(s.proxy.options.Group.ReferenceTables) == 0 {
		return nil
	}
	var hasWriter bool
	err := s.querySource(func() (err error) {
		hasWriter, err = s.proxy.source.HasReferenceWriter(true)
		return err
	})
	s.routing.hasChangedReferences = s.routing.hasChangedReferences || hasWriter
	return err
}

// announceReferenceChange is the writer's step. It follows the transaction's writes, and sends nothing in it.
func (s *session) announceReferenceChange() error {
	if !s.routing.hasChangedReferences {
		return nil
	}
	ownership, err := s.readOwnership()
	if err != nil || !ownership.IsDivided {
		return err
	}
	// A migration that changes no row must not make the shards' joins wait for the streams, which it stops.
	p, isMigration := s.proxy, s.routing.transaction.migration != nil && s.routing.transaction.migration.hasChangedGroup
	advanceVersions := func(context.Context, []uint32) error {
		if hasWriter, err := p.source.HasReferenceWriter(!isMigration); !hasWriter {
			return err
		}
		var group errgroup.Group
		for _, d := range p.databases[1:] {
			if slices.ContainsFunc(d.sides, func(member *side) bool { return ownership.IsCutOver(member.shard) }) {
				group.Go(func() error { return d.catalog.AdvanceReferenceVersion(d.sides[0].metadata) })
			}
		}
		defer time.Sleep(referenceLeaseDuration)
		return group.Wait()
	}
	err = s.runUnlocked(func() error { return p.retryCatchUp(advanceVersions) })
	if err == nil || s.failure != nil {
		return err
	}
	p.options.Logger.Warn("a change of a reference table cannot be announced to the shards", "error", err)
	return statementError{pgwire.NewError(unavailableCode,
		"a shard cannot follow the change of a reference table; the proxy's log has the cause")}
}

// awaitCommittedReferences has no timeout, like synchronous replication: a routed client knows nothing of the commit,
// so it can be acknowledged only when no shard has the old rows.
func (s *session) awaitCommittedReferences() error {
	if _, hasLease := s.proxy.source.Ownership.GetLast(); hasLease {
		return nil
	}
	for {
		_, _, err := s.proxy.waits.references.Await(nil)
		if err == nil {
			return nil
		}
		s.proxy.options.Logger.Warn("a commit waits for a shard to get its change of a reference table", "error", err)
		s.mutex.Lock()
		failure := cmp.Or(s.failure, s.proxy.lifetime.Err())
		s.mutex.Unlock()
		if failure != nil {
			return failure
		}
	}
}
