package proxy

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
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

// awaitAllShards precedes queryAllShards and queryAllShardsAsProxy. It is awaitTotal, unless the transaction blocks a
// migration. Those then ask each write side instead.
func (s *session) awaitAllShards(plan *route.Plan) error {
	transaction := &s.routing.transaction
	if transaction.bypassesTotal {
		return nil
	}
	err := s.awaitTotal(plan)
	if !errors.Is(err, errBlocksMigration) {
		return err
	}
	transaction.bypassesTotal, s.routing.totalWaitTime = true, time.Time{}
	return nil
}

// listWriteSides returns a destination for each write side, with the shards that it owns.
func (s *session) listWriteSides() (writeSides []destination) {
	source := destination{side: s.proxy.sourceSide}
	for shard, shardSide := range s.proxy.shardSides {
		if s.routing.ownership.IsCutOver(shard) {
			writeSides = append(writeSides, destination{side: shardSide, shards: []int{shard}})
		} else {
			source.shards = append(source.shards, shard)
		}
	}
	if len(source.shards) > 0 {
		writeSides = append(writeSides, source)
	}
	return writeSides
}

// queryAllShards is queryShards for every write side's rows. rowCount is 0 if the transaction bypasses the total table.
func (s *session) queryAllShards(lookup *route.RowLookup) (shards []int, rowCount int, err error) {
	if !s.routing.transaction.bypassesTotal {
		return s.queryShards(destination{side: s.proxy.sourceSide}, lookup)
	}
	for _, writeSide := range s.listWriteSides() {
		located, _, err := s.queryShards(writeSide, lookup)
		if err != nil {
			return nil, 0, err
		}
		shards = appendOwnedShards(shards, located, writeSide)
	}
	return shards, 0, nil
}

// queryAllShardsAsProxy is queryAllShards with the rights of queryShardsAsProxy. It may leave out the bound side.
func (s *session) queryAllShardsAsProxy(lookup *route.RowLookup) (shards []int, _ error) {
	if !s.routing.transaction.bypassesTotal {
		return s.queryShardsAsProxy(s.proxy.sourceSide, lookup)
	}
	for _, writeSide := range s.listWriteSides() {
		if writeSide.side == s.routing.transaction.bound {
			continue // The query would queue behind the migration, and the statement itself sees these rows.
		}
		located, err := s.queryShardsAsProxy(writeSide.side, lookup)
		if err != nil {
			return nil, err
		}
		shards = appendOwnedShards(shards, located, writeSide)
	}
	// These queries have no side check, so no handoff may have preceded their end.
	s.hasCheckedOwnership = false
	current, err := s.readOwnership()
	if err == nil && (current != s.routing.ownership || !current.IsConfirmed) {
		err = errRetry
	}
	return shards, err
}

// appendOwnedShards leaves out the source's old copies of the rows of other write sides.
func appendOwnedShards(shards, located []int, writeSide destination) []int {
	for _, shard := range located {
		if slices.Contains(writeSide.shards, shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}
