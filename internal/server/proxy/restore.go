package proxy

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/server/proxy/source"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// A restore or a failover can take from a sink what a stream had given it: the shards' rows from the source, or reference
// rows from a shard. It also ends every connection. So what a wait for a stream has shown holds only for the connections
// that were open by then, or whose server has not restarted since.

// referenceState is what the proxy knows of the reference tables in a shards' database.
type referenceState struct {
	incarnations *source.SharedWait[string]
	catchUps     *source.SharedWait[*heldTables]
	// currentIncarnation had every change of the source at some time.
	currentIncarnation atomic.Pointer[string]
}

func (p *Proxy) initializeReferenceState(d *database) {
	var shards []int
	for _, member := range d.sides {
		shards = append(shards, member.shard)
	}
	d.references.incarnations = source.NewSharedWait(func() (string, error) {
		return d.catalog.ReadIncarnation(d.sides[0].metadata)
	})
	d.references.catchUps = p.shareReferenceWait(shards)
}

// shareReferenceWait covers every shard if shards is nil.
func (p *Proxy) shareReferenceWait(shards []int) *source.SharedWait[*heldTables] {
	return source.NewSharedWait(func() (*heldTables, error) {
		return nil, p.retryCatchUp(func(ctx context.Context, epochs []uint32) error {
			return p.options.Streams.AwaitReferences(ctx, epochs, shards)
		})
	})
}

// confirmReferencesEarly spares the first statements after a cutover their wait for the stream.
func (p *Proxy) confirmReferencesEarly(ctx context.Context) {
	for wait.Sleep(ctx, spareInterval) {
		for _, d := range p.databases[1:] {
			state := &d.references
			if p.source.Ownership.PeekLast().Installation == 0 || state.currentIncarnation.Load() != nil {
				continue
			}
			incarnation, isDone, err := state.incarnations.Await(ctx.Done())
			if !isDone || err != nil {
				continue
			}
			if _, isDone, err = state.catchUps.Await(ctx.Done()); isDone && err == nil {
				state.currentIncarnation.CompareAndSwap(nil, &incarnation)
			}
		}
	}
}

// confirmServer precedes a request on the session's server connection, which is to chosen.side.
func (s *session) confirmServer(chosen destination) error {
	server, waitTime := s.server, s.routing.totalWaitTime
	if chosen.side.isSource() {
		s.routing.totalWaitTime = time.Time{}
		if waitTime.IsZero() || server.openTime.Before(waitTime) {
			return nil
		}
		_, err := s.awaitStreams(s.proxy.waits.total)
		return err
	}
	if !chosen.readsReferences || server.hasCurrentReferences {
		return nil
	}
	state := &server.database.references
	var incarnation string
	err := s.runUnlocked(func() (err error) {
		incarnation, _, err = state.incarnations.Await(nil)
		return err
	})
	if err != nil {
		return cmp.Or(s.failure, errors.Join(errRetry, err))
	}
	if current := state.currentIncarnation.Load(); current == nil || *current != incarnation {
		if _, err := s.awaitStreams(state.catchUps); err != nil {
			return err
		}
		state.currentIncarnation.Store(&incarnation)
	}
	server.hasCurrentReferences = true
	return nil
}
