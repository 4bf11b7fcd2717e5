package rowstore

import (
	"errors"
	"fmt"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// Raft bounds an Apply call by its encoded size, which says little about its effect: a block can expand a thousandfold,
// and a patch of 60 bytes can name a row of 16 MiB. So Apply divides a call into steps, each of which reads, publishes
// and commits like a call of its own. These invariants bound the memory of a step:
//
//   - A step is whole entries, so that a flush never contains part of one. It ends with the entry that brings its
//     decompressed commands to stepFactor times writeBuffers.commitBytes. A leader closes an entry by that size too.
//   - A command adds to the write buffer at most minDeltaRatio times its decompressed size, and a constant per row.
//     See writeBuffers.putDelta. Only a patch from before deltaFormatVersion adds more, which ends the step early.
//   - The working set has a byte limit, beyond which each command reads its own row.
//
// No result depends on where a step ends.
const stepFactor = 2

// Apply implements replication.StateMachine.
func (t *table) Apply(commands []replication.Command, lastIndex uint64) (err error) {
	for isFirst := true; (isFirst || len(commands) > 0) && err == nil; isFirst = false {
		commands, err = t.applier.applyStep(commands, lastIndex)
	}
	return err
}

// applyStep applies the first entries of commands, and returns the commands of the others.
func (a *applier) applyStep(commands []replication.Command, lastIndex uint64) ([]replication.Command, error) {
	a.applyMutex.Lock()
	defer a.applyMutex.Unlock()
	if err := a.engine.getFatalError(); err != nil {
		return nil, err
	}
	start := time.Now()
	count := countStepCommands(commands, stepFactor*a.buffers.commitBytes)
	a.lastIndex, a.isFilling = getStepIndex(commands, count, lastIndex), a.id != routing.TotalGroup && !a.state.IsComplete()
	if count = a.applyCommands(commands[:count]); a.err == nil {
		a.checkStorage(a.finishApply(getStepIndex(commands, count, lastIndex)))
	}
	a.releaseLargeBuffers()
	a.engine.metrics.applySeconds.Observe(time.Since(start).Seconds())
	if a.err != nil {
		return nil, a.engine.fail(fmt.Errorf("apply through index %d of %s: %w", a.lastIndex, routing.FormatGroup(a.id), a.err))
	}
	return commands[count:], nil
}

// countStepCommands returns the number of commands in the shortest sequence of entries that has stepBytes, or in all.
func countStepCommands(commands []replication.Command, stepBytes int) int {
	byteCount := 0
	for i := range commands {
		if byteCount += getDecompressedBytes(commands[i].Data); byteCount >= stepBytes && isLastOfEntry(commands, i) {
			return i + 1
		}
	}
	return len(commands)
}

func isLastOfEntry(commands []replication.Command, index int) bool {
	return index == len(commands)-1 || commands[index].Index != commands[index+1].Index
}

// getStepIndex returns the applied index after the first count of commands, whose call ends at lastIndex.
func getStepIndex(commands []replication.Command, count int, lastIndex uint64) uint64 {
	if count == len(commands) {
		return lastIndex
	}
	return commands[count-1].Index
}

// applyCommands returns the number of commands that it has applied, which are whole entries.
func (a *applier) applyCommands(commands []replication.Command) int {
	defer restoreWriteBatches(expandWriteBatches(commands))
	defer a.rows.returnBuffers(a.rows.borrowBuffers())
	a.prefetchRows(commands)
	a.checkStorage(a.sessions.prefetchReceipts())
	generation := a.generation
	for i := 0; i < len(commands) && a.err == nil; i++ {
		commands[i].Result, commands[i].Err = a.applyCommand(&commands[i])
		if errors.Is(commands[i].Err, wire.ErrMalformed) {
			// The leader decoded the command before it proposed it, and replicas of its release apply it.
			a.checkStorage(fmt.Errorf("this release cannot decode a command: %w", commands[i].Err))
		}
		a.deleteVoidedReceipts()
		a.floorSchedule.Hold.RecordResult(commands[i].Err)
		// Until a reset is committed, a lookup would find the rows that it has discarded.
		if isLastOfEntry(commands, i) && (a.generation != generation || a.buffers.isOverfull()) {
			return i + 1
		}
	}
	return len(commands)
}

func (a *applier) finishApply(lastIndex uint64) error {
	a.appliedIndex, a.buffers.isDirty = lastIndex, true
	previous := a.view.Load()
	if previous.state.Head != a.state.Head {
		a.log.Publish()
	}
	if previous.namespace != a.namespace {
		// A reader must see the removal of the rows and the new view together.
		a.layerMutex.Lock()
		defer a.layerMutex.Unlock()
		a.buffers.hasNewShards = true
		if err := a.drainBuffers(); err != nil {
			return err
		}
	}
	a.publish()
	if a.needsDrain {
		a.needsDrain = false
		return a.drainBuffers()
	}
	return a.commitIfFull()
}

// releaseLargeBuffers keeps each of a node's many shards from retaining several copies of its widest row.
func (a *applier) releaseLargeBuffers() {
	for _, buffer := range [...]*[]byte{
		&a.value, &a.patched, &a.delta, &a.patcher.buffer, &a.deferredRow, &a.buffers.delta, &a.buffers.patcher.buffer,
	} {
		if cap(*buffer) > a.buffers.retainedBytes {
			*buffer = nil
		}
	}
}
