package proxy

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/source"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	minRetryDelay, maxRetryDelay = 2 * time.Millisecond, 50 * time.Millisecond
	// heldRowTimeout is how long a read waits for the release of a held row, most of which are held only briefly.
	heldRowTimeout = 2 * time.Second
	// heldTablesMaxAge is how long a conflict that the total table has seen can go unnoticed by a lookup.
	heldTablesMaxAge = 100 * time.Millisecond
	// unavailableCode is the fence's own code for a side that cannot serve yet.
	unavailableCode = "TS002"
)

// hold is the state of a statement that waits for a write side. Each session has at most one, and MaxWaitingClients
// limits their number.
type hold struct {
	deadline time.Time
	backoff  wait.Backoff
	// lastSearch belongs to detectPauseDeadlock.
	lastSearch time.Time
}

// awaitRetry returns when a statement that has failed with cause should be routed again.
func (s *session) awaitRetry(held *hold, cause error) error {
	limits := s.proxy.options.Limits
	if held.deadline.IsZero() {
		*held = hold{time.Now().Add(limits.WaitTimeout), wait.Backoff{MinDelay: minRetryDelay, MaxDelay: maxRetryDelay}, time.Now()}
		s.proxy.metrics.heldStatementCount.Add(1)
		if s.proxy.heldCount.Add(1) > int64(limits.MaxWaitingClients) {
			return statementError{pgwire.NewError(pgwire.TooManyConnections,
				"%d clients of the proxy wait for a write side, which is its max_waiting_clients", limits.MaxWaitingClients)}
		}
	}
	if time.Now().After(held.deadline) {
		return statementError{pgwire.NewError(unavailableCode,
			"no write side took the statement within the proxy's wait_timeout of %s: %v", limits.WaitTimeout, cause)}
	}
	if err := s.leaveUnneededServer(); err != nil {
		return err
	}
	if err := s.detectPauseDeadlock(held, cause); err != nil {
		return err
	}
	if !s.hasOwnershipChanged() {
		if err := s.sleep(held.backoff.NextDelay()); err != nil {
			return err
		}
	}
	return s.runUnlocked(func() error {
		// A shard can open again while the source is down.
		_, _ = s.proxy.source.Ownership.Check()
		return nil
	})
}

func (s *session) endHold(held *hold) {
	if !held.deadline.IsZero() {
		s.proxy.heldCount.Add(-1)
	}
}

// leaveUnneededServer precedes a wait, during which a side check's lock would delay a handoff.
func (s *session) leaveUnneededServer() error {
	if s.server == nil || s.hasState(s.server) {
		return nil
	}
	return s.leaveServer()
}

func (s *session) sleep(delay time.Duration) error {
	err := s.runUnlocked(func() error {
		select {
		case <-time.After(delay):
		case <-s.interrupts:
		}
		return nil
	})
	if err == nil && s.isCancelPending {
		return errCanceled
	}
	return err
}

// streamWaits shares each wait for the streams between all sessions that need it.
type streamWaits struct {
	total, heldTables, references *source.SharedWait[*heldTables]
	lastHeldTables                atomic.Pointer[heldTables]
}

type heldTables struct {
	names    []string
	readTime time.Time
}

func (p *Proxy) initializeWaits() {
	share := func(read func(context.Context, []uint32) ([]string, error)) *source.SharedWait[*heldTables] {
		return source.NewSharedWait(func() (*heldTables, error) {
			held := &heldTables{readTime: time.Now()}
			err := p.retryCatchUp(func(ctx context.Context, epochs []uint32) (err error) {
				held.names, err = read(ctx, epochs)
				return err
			})
			if err == nil {
				p.waits.lastHeldTables.Store(held)
			}
			return held, err
		})
	}
	p.waits.total = share(func(ctx context.Context, epochs []uint32) ([]string, error) {
		return p.options.Streams.AwaitTotal(ctx, epochs)
	})
	p.waits.heldTables = share(func(ctx context.Context, _ []uint32) ([]string, error) {
		return p.options.Streams.ListHeldTables(ctx)
	})
	p.waits.references = source.NewSharedWait(func() (*heldTables, error) {
		return nil, p.retryCatchUp(func(ctx context.Context, epochs []uint32) error {
			return p.options.Streams.AwaitReferences(ctx, epochs, nil)
		})
	})
}

// retryCatchUp outlasts a handoff, a migration, a restart or a short repair.
func (p *Proxy) retryCatchUp(catchUp func(ctx context.Context, epochs []uint32) error) error {
	ctx, cancel := context.WithTimeout(p.lifetime, p.options.Limits.WaitTimeout)
	defer cancel()
	var firstErr error
	for backoff := (wait.Backoff{MinDelay: minRetryDelay, MaxDelay: maxRetryDelay}); ; {
		err := catchUp(ctx, p.source.Ownership.PeekLast().Epochs)
		if firstErr == nil {
			firstErr = err
		}
		if err == nil {
			return nil
		}
		p.source.Ownership.StartCheck() // An abort may have made the epochs obsolete.
		if !backoff.Sleep(ctx) {
			return firstErr
		}
	}
}

// awaitStreams returns the result of a shared wait, or the statement's error.
func (s *session) awaitStreams(shared *source.SharedWait[*heldTables]) (held *heldTables, err error) {
	stopWatching, isDone := s.watchMigration(), false
	for !isDone && !s.isCancelPending && s.failure == nil {
		s.mutex.Unlock()
		held, isDone, err = shared.Await(s.interrupts)
		s.mutex.Lock()
	}
	switch isBlocking := stopWatching(); {
	case s.failure != nil:
		return nil, s.failure
	case isDone && err == nil:
		return held, nil
	case isBlocking:
		return nil, errBlocksMigration
	case !isDone:
		return nil, errCanceled
	}
	s.proxy.options.Logger.Warn("a stream has not caught up for a read", "error", err)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, statementError{pgwire.NewError(unavailableCode,
			"a stream has not caught up in time for the read; `tablesplit status` shows its lag")}
	}
	return nil, statementError{pgwire.NewError(unavailableCode,
		"a copy that the statement reads is not current; `tablesplit status` and the proxy's log have the cause")}
}

// findHeldTable returns one of names that plan may read, or "".
func findHeldTable(names []string, plan *route.Plan) string {
	for _, name := range names {
		// Views and functions can read tables that the text does not name.
		if plan.Kind != route.Source && (len(plan.Tables) == 0 || plan.Kind == route.CrossShardRead ||
			slices.ContainsFunc(plan.Tables, func(table *route.Table) bool { return table.Name == name })) {
			return name
		}
	}
	return ""
}

func newHeldRowError(table string) error {
	return statementError{pgwire.NewError(unavailableCode,
		"the total table holds back a row of table %q, which `tablesplit status` shows, so it cannot answer", table)}
}

// awaitTotal returns once the source has every transaction that had committed before the call (R26).
func (s *session) awaitTotal(plan *route.Plan) error {
	if err := s.leaveUnneededServer(); err != nil {
		return err
	}
	if err := s.awaitEarlierHolders(s.proxy.databases[1:]...); err != nil {
		return err
	}
	s.proxy.metrics.totalReadCount.Add(1)
	for deadline := time.Now().Add(heldRowTimeout); ; {
		s.routing.totalWaitTime = time.Now()
		held, err := s.awaitStreams(s.proxy.waits.total)
		if err != nil {
			return err
		}
		table := findHeldTable(held.names, plan)
		if s.routing.transaction.heldTables = held.names; table == "" {
			return nil
		}
		if time.Now().After(deadline) {
			return newHeldRowError(table)
		}
		if err := s.sleep(maxRetryDelay); err != nil {
			return err
		}
	}
}

// isHeld reports whether the total table has recently held back a row of table.
func (s *session) isHeld(table string) (bool, error) {
	held := s.proxy.waits.lastHeldTables.Load()
	if held == nil || time.Since(held.readTime) > heldTablesMaxAge {
		var err error
		if held, err = s.awaitStreams(s.proxy.waits.heldTables); err != nil {
			return false, err
		}
	}
	return slices.Contains(held.names, table), nil
}
