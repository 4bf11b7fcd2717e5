package proxy

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// A migration stops the streams, or pauses the write sides, until it has its locks. A session that holds one of those
// locks, or another for which their holder waits, would so wait for itself, in a cycle that no server sees.

const (
	// blockerPollInterval lets a transaction on a shard end within the migration's lock_timeout of 200 ms.
	blockerPollInterval = 50 * time.Millisecond
	// cyclePollInterval is for the longer cycles, which cost a query on each database.
	cyclePollInterval = time.Second
	// pauseMessage is part of the error of a side check during a pause. See fence.sql.
	pauseMessage = "is paused for a migration"
)

var errBlocksMigration = statementError{pgwire.NewError(errDeadlock.Code,
	"deadlock detected: the statement waits for a migration that needs the transaction's locks")}

// listLockingBackends returns the session's backends that may hold a lock.
func (s *session) listLockingBackends() (backends []Backend) {
	for _, server := range append([]*serverConnection{s.server}, s.routing.parked...) {
		if server != nil && (!server.isIdle() || server.hasSessionLock) {
			backends = append(backends, server.getBackend())
		}
	}
	return backends
}

// watchMigration interrupts the session's wait for a stream, like a cancel request, once a migration waits for one of its
// backends. The caller holds the mutex, also when it calls stop, which reports whether that has happened.
func (s *session) watchMigration() (stop func() (isBlocking bool)) {
	backends := s.listLockingBackends()
	if len(backends) == 0 {
		return func() bool { return false }
	}
	ctx, cancel := context.WithCancel(s.proxy.lifetime)
	var isBlocking bool
	go func() {
		for lastSearch := time.Now(); wait.Sleep(ctx, blockerPollInterval) && !slices.ContainsFunc(backends, s.proxy.blocksMigration); {
			if time.Since(lastSearch) > cyclePollInterval {
				if s.proxy.blocksDDL(backends) || s.proxy.blocksMigrationIndirectly(ctx, backends) {
					break
				}
				lastSearch = time.Now()
			}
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

// blocksMigration is for a backend on a shard. Like the next two it is false after an error, and the wait then still
// ends at its timeout.
func (p *Proxy) blocksMigration(backend Backend) bool {
	d := p.databases[backend.Database]
	if d.isSource() {
		return false
	}
	blockers, _ := d.catalog.ListMigrationBlockers()
	return slices.Contains(blockers, backend.ProcessID)
}

// blocksDDL reports whether DDL on the source's tables waits for one of backends.
func (p *Proxy) blocksDDL(backends []Backend) bool {
	index := slices.IndexFunc(backends, func(backend Backend) bool { return p.databases[backend.Database].isSource() })
	if index < 0 {
		return false
	}
	blockers, _ := p.source.ListDDLBlockers()
	return slices.Contains(blockers, backends[index].ProcessID)
}

// blocksMigrationIndirectly reports whether a migration waits on a shard for a session that waits for one of backends.
func (p *Proxy) blocksMigrationIndirectly(ctx context.Context, backends []Backend) bool {
	// The virtual backend is greater than every other, and so is the victim of any cycle.
	own := SessionWait{Running: Backend{Database: math.MaxInt}, Idle: backends}
	for _, d := range p.databases[1:] {
		blockers, _ := d.catalog.ListMigrationBlockers()
		for _, processID := range blockers {
			own.Blockers = append(own.Blockers, Backend{d.index, processID})
		}
	}
	return len(own.Blockers) > 0 && p.readWaitGraph(ctx, own).isVictim(own.Running)
}

// detectPauseDeadlock returns errBlocksMigration if the DDL that has paused a statement's shard waits for the session.
func (s *session) detectPauseDeadlock(held *hold, cause error) error {
	backends := s.listLockingBackends()
	if len(backends) == 0 || time.Since(held.lastSearch) < cyclePollInterval || !strings.Contains(cause.Error(), pauseMessage) {
		return nil
	}
	held.lastSearch = time.Now()
	return s.runUnlocked(func() error {
		if s.proxy.blocksDDL(backends) {
			return errBlocksMigration
		}
		return nil
	})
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
