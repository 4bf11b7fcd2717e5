package rowstore

import (
	"context"
	"time"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/clusterversion"
	"github.com/tablesplit/tablesplit/internal/wire"
)

// floorStepsPerAge is how many times per Options.TombstoneAge the floors are raised.
const floorStepsPerAge = 4

// supervisorState belongs to the goroutine of superviseTables. Every replica keeps it, so a new leader need not start over.
type supervisorState struct {
	// checkpoints is the table's recent views, oldest first.
	checkpoints []timedView
	// receiptGeneration is the generation that this replica first saw at receiptGenerationAt.
	receiptGeneration   uint32
	receiptGenerationAt time.Time
}

type timedView struct {
	*view
	at time.Time
}

// superviseTables does what depends on the clock: it truncates logs and, on a leader, raises floors and expires receipts.
func (e *Engine) superviseTables(context.Context) error {
	for _, t := range e.listTables() {
		if err := t.truncateLog(); err != nil {
			return err
		}
		// A quiet table's buffer would otherwise miss every flush.
		t.commitApplied()
		now, current := time.Now(), t.view.Load()
		t.superviseFloors(now, current)
		t.superviseReceipts(now, current)
		t.superviseFormat()
	}
	return nil
}

func (t *table) truncateLog() error {
	t.layerMutex.RLock()
	defer t.layerMutex.RUnlock()
	if t.isClosed.Load() {
		return nil
	}
	current := t.view.Load()
	return current.log.Truncate(current.hold)
}

// superviseFloors raises the floors to the checkpoints of Options.TombstoneAge ago, if there are tombstones to collect.
func (t *table) superviseFloors(now time.Time, current *view) {
	s, age := &t.supervisor, t.engine.options.TombstoneAge
	if len(s.checkpoints) == 0 || now.Sub(s.checkpoints[len(s.checkpoints)-1].at) >= age/floorStepsPerAge {
		s.checkpoints = append(s.checkpoints, timedView{current, now})
	}
	old := s.checkpoints[0]
	if now.Sub(old.at) < age {
		return
	}
	s.checkpoints = s.checkpoints[1:]
	if current.tombstoneCount <= 0 || !t.group.IsLeader() || t.floorHold.IsActive(now, age) {
		return
	}
	var limits versionList
	for i := range old.state.Shards {
		shard := &old.state.Shards[i]
		if checkpoint := old.state.GetCheckpoint(shard); current.state.Shards[i].Floor.Less(checkpoint) {
			limits = append(limits, change.ShardVersion{Shard: shard.Shard, Version: checkpoint})
		}
	}
	if len(limits) > 0 {
		t.proposeUnchecked(commandRaiseFloors, &limits)
	}
}

// superviseReceipts ends a generation of receipts once it has lasted a whole window on this replica's monotonic clock.
func (t *table) superviseReceipts(now time.Time, current *view) {
	s := &t.supervisor
	if s.receiptGenerationAt.IsZero() || s.receiptGeneration != current.receipts.generation {
		s.receiptGeneration, s.receiptGenerationAt = current.receipts.generation, now
	}
	if now.Sub(s.receiptGenerationAt) >= t.engine.options.receiptWindow && current.countReceipts() > 0 && t.group.IsLeader() {
		ended := number(s.receiptGeneration)
		t.proposeUnchecked(commandRotateReceipts, &ended)
	}
}

// superviseFormat makes the table write deltas once every node can read them.
func (t *table) superviseFormat() {
	if !t.view.Load().writesDeltas && t.engine.options.Version.IsActive(clusterversion.V2) && t.group.IsLeader() {
		t.proposeUnchecked(commandUpgradeFormat, new(number(deltaFormatVersion)))
	}
}

// proposeUnchecked proposes an idempotent command that its caller repeats for as long as it is needed.
func (t *table) proposeUnchecked(kind commandKind, message wire.Message) {
	t.group.ProposeAsync(encodeCommand(kind, message), func([]byte, error) {})
}
