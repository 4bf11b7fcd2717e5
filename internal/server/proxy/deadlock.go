package proxy

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// A session can hold an advisory lock on the source and wait for a row on a shard, or the reverse. Each server sees
// only one of its backends, and so no cycle. The proxy joins the servers' graphs of lock waits: a session's idle
// backends wait for its running one. A session in awaitOpenInserts runs none, and gets a virtual backend instead.

// deadlockScanInterval gives about PostgreSQL's default deadlock_timeout, since a victim takes three scans.
const deadlockScanInterval = 400 * time.Millisecond

var errDeadlock = pgwire.NewError("40P01", "deadlock detected between the source and a shard")

// Backend is a server process. Database is an index that all proxies of a cluster agree on.
type Backend struct {
	Database  int
	ProcessID uint32
}

// SessionWait is a session that has sent a request on one of several server connections, or that has an insertWait.
type SessionWait struct {
	Running Backend
	Idle    []Backend
	// Blockers is set if Running is virtual, so that no server knows its wait.
	Blockers []Backend
}

// insertWait is a session's wait for other transactions' open inserts.
type insertWait struct {
	blockers []Backend
	isVictim bool
}

func (c *serverConnection) getBackend() Backend {
	return Backend{c.database.index, binary.BigEndian.Uint32(slices.Concat(c.upstream.CancelKey, make([]byte, 4)))}
}

func compareBackends(a, b Backend) int {
	return cmp.Or(cmp.Compare(a.Database, b.Database), cmp.Compare(a.ProcessID, b.ProcessID))
}

// waitID tells a session's wait from its later ones.
type waitID struct {
	session       *session
	running       Backend
	transactionID uint64
}

// getWaitID returns the zero value unless the session has a SessionWait. The caller holds the mutex.
func (s *session) getWaitID() waitID {
	if s.routing.insertWait != nil {
		idle := s.listIdleBackends()
		if len(idle) == 0 {
			return waitID{}
		}
		// It is unique, and greater than every real backend, so that such a wait is a cycle's victim.
		return waitID{s, Backend{math.MaxInt32 - idle[0].Database, idle[0].ProcessID}, s.routing.transaction.id}
	}
	if len(s.routing.parked) == 0 || s.server == nil || s.server.requests.getLength() == 0 {
		return waitID{}
	}
	return waitID{s, s.server.getBackend(), s.routing.transaction.id}
}

// listIdleBackends is for a session with a SessionWait.
func (s *session) listIdleBackends() (idle []Backend) {
	for _, parked := range s.routing.parked {
		idle = append(idle, parked.getBackend())
	}
	if s.routing.insertWait != nil && s.server != nil {
		idle = append(idle, s.server.getBackend())
	}
	return idle
}

func (p *Proxy) scanWaits() map[waitID]SessionWait {
	waits := map[waitID]SessionWait{}
	for _, s := range p.listSessions() {
		s.mutex.Lock()
		if id := s.getWaitID(); id.session != nil {
			found := SessionWait{Running: id.running, Idle: s.listIdleBackends()}
			if s.routing.insertWait != nil {
				found.Blockers = slices.Clone(s.routing.insertWait.blockers)
			}
			waits[id] = found
		}
		s.mutex.Unlock()
	}
	return waits
}

// ListWaits is for the other proxies' Options.ListPeerWaits.
func (p *Proxy) ListWaits() (waits []SessionWait) {
	for _, found := range p.scanWaits() {
		waits = append(waits, found)
	}
	return waits
}

// detectDeadlocks runs until ctx ends. The graph is not of one instant, so a cycle counts only if the next one has it too.
func (p *Proxy) detectDeadlocks(ctx context.Context) {
	// isVictim has the waits of the last scan.
	var isVictim map[waitID]bool
	for wait.Sleep(ctx, deadlockScanInterval) {
		var graph *waitGraph
		previous := isVictim
		isVictim = map[waitID]bool{}
		if !p.source.Ownership.PeekLast().IsDivided {
			continue
		}
		for id := range p.scanWaits() {
			wasVictim, isOld := previous[id]
			if isOld && graph == nil {
				graph = p.readWaitGraph(ctx)
			}
			if isVictim[id] = isOld && graph.isVictim(id.running); isVictim[id] && wasVictim {
				go id.session.failDeadlocked(id)
			}
		}
	}
}

// readWaitGraph leaves out the servers and proxies that do not answer, which can only hide a cycle.
func (p *Proxy) readWaitGraph(ctx context.Context, otherWaits ...SessionWait) *waitGraph {
	graph := newWaitGraph(slices.Concat(p.ListWaits(), p.options.ListPeerWaits(ctx), otherWaits))
	for _, d := range p.databases {
		if !graph.usesDatabase(d.index) {
			continue
		}
		server := p.source
		if !d.isSource() {
			server = d.catalog.Source
		}
		lockWaits, _ := server.ListLockWaits()
		for _, edge := range lockWaits {
			waiter := Backend{d.index, edge.WaiterID}
			graph.blockers[waiter] = append(graph.blockers[waiter], Backend{d.index, edge.BlockerID})
		}
	}
	return graph
}

// waitGraph does no I/O.
type waitGraph struct {
	// blockers has the servers' lock waits, and running the running backend of the session of each idle one.
	blockers map[Backend][]Backend
	running  map[Backend]Backend
}

func newWaitGraph(waits []SessionWait) *waitGraph {
	graph := &waitGraph{blockers: map[Backend][]Backend{}, running: map[Backend]Backend{}}
	for _, found := range waits {
		graph.blockers[found.Running] = found.Blockers
		for _, idle := range found.Idle {
			graph.running[idle] = found.Running
		}
	}
	return graph
}

// usesDatabase reports whether a cycle can have a lock wait in the database. A chain of those ends at an idle backend.
func (g *waitGraph) usesDatabase(index int) bool {
	for idle := range g.running {
		if idle.Database == index {
			return true
		}
	}
	return false
}

// isVictim reports whether a cycle returns to the running backend start through an idle one of its session, and through
// no session with a greater running backend. So all proxies choose the same session of a cycle.
func (g *waitGraph) isVictim(start Backend) bool {
	isVisited := map[Backend]bool{start: true}
	for pending := slices.Clone(g.blockers[start]); len(pending) > 0; pending = pending[1:] {
		current := pending[0]
		if isVisited[current] {
			continue
		}
		isVisited[current], pending = true, append(pending, g.blockers[current]...)
		running, isIdle := g.running[current]
		if isIdle && running == start {
			return true
		}
		if isIdle && compareBackends(running, start) < 0 {
			pending = append(pending, running)
		}
	}
	return false
}

// failDeadlocked cancels the statement of a wait that still lasts. Its error becomes errDeadlock.
func (s *session) failDeadlocked(id waitID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.getWaitID() != id:
	case s.routing.insertWait != nil:
		s.routing.insertWait.isVictim = true
	default:
		s.routing.transaction.deadlockVictim = s.server
		s.sendCancel()
	}
}

// translateCancel returns the error frame of a deadlock in place of that of the cancel request which has ended it.
func (s *session) translateCancel(server *serverConnection, frame pgwire.Frame) (translated pgwire.Frame, isVictim bool) {
	if s.routing.transaction.deadlockVictim != server {
		return frame, false
	}
	s.routing.transaction.deadlockVictim = nil
	if string(pgwire.FindErrorField(frame.GetBody(), 'C')) != pgwire.QueryCanceled {
		return frame, false
	}
	return pgwire.Frame{Type: pgwire.ErrorResponse, Bytes: pgwire.AppendError(nil, pgwire.SeverityError, errDeadlock)}, true
}
