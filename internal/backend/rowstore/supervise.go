package rowstore

import (
	"context"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// supervisor belongs to the goroutine of superviseTables. Every replica runs it, so a new leader need not start over.
type supervisor struct {
	*table
	// receiptGeneration is the generation that this replica first saw at receiptGenerationAt.
	receiptGeneration   uint32
	receiptGenerationAt time.Time
}

// superviseTables does what depends on the clock: it truncates logs and, on a leader, raises floors and expires receipts.
func (e *Engine) superviseTables(context.Context) error {
	for _, t := range e.listTables() {
		if err := t.supervisor.truncateLog(); err != nil {
			return err
		}
		// A quiet table's buffer would otherwise miss every flush.
		t.commitApplied()
		now, current := time.Now(), t.view.Load()
		t.supervisor.superviseFloors(now, current)
		t.supervisor.superviseReceipts(now, current)
		t.supervisor.superviseFormat()
		t.supervisor.superviseHold(current)
	}
	return nil
}

func (s *supervisor) truncateLog() error {
	s.layerMutex.RLock()
	defer s.layerMutex.RUnlock()
	if s.isClosed.Load() {
		return nil
	}
	current := s.view.Load()
	return current.log.Truncate(current.hold)
}

// superviseFloors raises the floors to the checkpoints of Options.TombstoneAge ago, if there are tombstones to collect.
func (s *supervisor) superviseFloors(now time.Time, current *view) {
	due := s.floorSchedule.TakeDueLimits(&current.state, nil, now, s.engine.options.TombstoneAge)
	if due == nil || current.tombstoneCount <= 0 || !s.group.IsLeader() {
		return
	}
	limits := versionList(slices.DeleteFunc(due, func(limit change.ShardVersion) bool {
		return !current.state.FindShard(limit.Shard).Floor.Less(limit.Version)
	}))
	if len(limits) > 0 {
		s.proposeUnchecked(commandRaiseFloors, &limits)
	}
}

// superviseReceipts ends a generation of receipts once it has lasted a whole window on this replica's monotonic clock.
func (s *supervisor) superviseReceipts(now time.Time, current *view) {
	if s.receiptGenerationAt.IsZero() || s.receiptGeneration != current.receipts.generation {
		s.receiptGeneration, s.receiptGenerationAt = current.receipts.generation, now
	}
	if now.Sub(s.receiptGenerationAt) >= s.engine.options.receiptWindow && current.countReceipts() > 0 && s.group.IsLeader() {
		ended := number(s.receiptGeneration)
		s.proposeUnchecked(commandRotateReceipts, &ended)
	}
}

// superviseFormat makes the table write deltas, which its log must announce because the first release wrote none.
func (s *supervisor) superviseFormat() {
	if !s.view.Load().writesDeltas && s.group.IsLeader() {
		s.proposeUnchecked(commandUpgradeFormat, new(number(deltaFormatVersion)))
	}
}

// superviseHold releases the log of a stopped table. A delayed stop can reach a restored table without its ReleaseLog.
func (s *supervisor) superviseHold(current *view) {
	if current.hold != noHold && current.state.GetLifecycle().Mode == change.ModeStopped && s.group.IsLeader() {
		s.proposeUnchecked(commandHold, new(number(noHold)))
	}
}

// proposeUnchecked proposes an idempotent command that its caller repeats for as long as it is needed.
func (t *table) proposeUnchecked(kind commandKind, message wire.Message) {
	t.group.ProposeAsync(encodeCommand(kind, message), func([]byte, error) {})
}
