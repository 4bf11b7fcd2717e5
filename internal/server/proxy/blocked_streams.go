package proxy

import (
	"context"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// A change of columns stops the streams until the migration has locked and altered each shard's tables. A transaction
// that holds one of those tables and waits for a stream would so wait for itself, in a cycle that no server sees.

// blockerPollInterval lets such a transaction end within the migration's lock_timeout of 200 ms.
const blockerPollInterval = 50 * time.Millisecond

var errBlocksMigration = statementError{pgwire.NewError(errDeadlock.Code,
	"deadlock detected: the statement waits for a stream, which waits for a migration that needs the transaction's locks")}

// watchMigration interrupts the session's wait, like a cancel request, once a migration waits for one of its backends on
// a shard. The caller holds the mutex, also when it calls stop, which reports whether that has happened.
func (s *session) watchMigration() (stop func() (isBlocking bool)) {
	var backends []Backend
	for _, server := range append([]*serverConnection{s.server}, s.routing.parked...) {
		if server != nil && !server.database.isSource() && !server.isIdle() {
			backends = append(backends, server.getBackend())
		}
	}
	if len(backends) == 0 {
		return func() bool { return false }
	}
	ctx, cancel := context.WithCancel(s.proxy.lifetime)
	var isBlocking bool
	go func() {
		for wait.Sleep(ctx, blockerPollInterval) && !slices.ContainsFunc(backends, s.proxy.blocksMigration) {
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if ctx.Err() == nil && !s.isCancelPending {
			isBlocking, s.isCancelPending = true, true
			s.interruptWait()
		}
	}()
	return func() bool {
		cancel()
		s.isCancelPending = s.isCancelPending && !isBlocking
		return isBlocking
	}
}

// blocksMigration is false after an error. The wait then still ends at its timeout.
func (p *Proxy) blocksMigration(backend Backend) bool {
	blockers, _ := p.databases[backend.Database].catalog.ListMigrationBlockers()
	return slices.Contains(blockers, backend.ProcessID)
}
