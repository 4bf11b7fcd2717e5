package rowstore

import (
	"errors"
	"fmt"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// applier executes a table's commands. It belongs to the holder of applyMutex.
type applier struct {
	*table
	rows  workingSet
	hints hintChecker
	// unchangedKeys is the keys whose tombstones are being collected, less those that were written since.
	unchangedKeys map[string]struct{}

	// One Apply call after another reuses these buffers.
	key, value, patched, delta []byte
	patcher                    rowPatcher
	records                    []change.Record
	// results holds the results of the current call. The proposers keep them, so it is only ever appended to.
	results wire.Writer
	// lastIndex is that of the current call.
	lastIndex uint64
	// isFilling means that the table is a shard whose copy is not complete. It will not evaluate writes soon, so it caches no row.
	isFilling bool
	// needsDrain means that lookups must see the current call's batch once the call ends.
	needsDrain bool
	// err is the first storage error of the current call.
	err error
}

// Apply implements replication.StateMachine. Its changes go into one batch, so that a flush never contains part of an entry.
func (t *table) Apply(commands []replication.Command, lastIndex uint64) error {
	t.applyMutex.Lock()
	defer t.applyMutex.Unlock()
	if err := t.engine.getFatalError(); err != nil {
		return err
	}
	return t.applier.applyCommands(commands, lastIndex)
}

func (a *applier) applyCommands(commands []replication.Command, lastIndex uint64) error {
	start := time.Now()
	a.lastIndex, a.isFilling = lastIndex, a.id != routing.TotalGroup && !a.state.IsComplete()
	defer releaseBuffers(expandWriteBatches(commands))
	pooled := a.rows.borrowBuffers()
	a.prefetchRows(commands)
	a.checkStorage(a.sessions.prefetchReceipts())
	for i := 0; i < len(commands) && a.err == nil; i++ {
		commands[i].Result, commands[i].Err = a.applyCommand(&commands[i])
		if errors.Is(commands[i].Err, wire.ErrMalformed) {
			// The leader decoded the command before it proposed it, and replicas of its release apply it.
			a.checkStorage(fmt.Errorf("this release cannot decode a command: %w", commands[i].Err))
		}
		a.deleteVoidedReceipts()
		a.floorSchedule.Hold.RecordResult(commands[i].Err)
	}
	a.rows.returnBuffers(pooled)
	if a.err == nil {
		a.checkStorage(a.finishApply(lastIndex))
	}
	a.engine.metrics.applySeconds.Observe(time.Since(start).Seconds())
	if a.err != nil {
		return a.engine.fail(fmt.Errorf("apply through index %d of %s: %w", lastIndex, routing.FormatGroup(a.id), a.err))
	}
	return nil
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

// checkStorage makes the current Apply call fail if err is not nil.
func (a *applier) checkStorage(err error) {
	if a.err == nil {
		a.err = err
	}
}

// applyCommand returns the command's own outcome. Storage errors go to checkStorage.
func (a *applier) applyCommand(command *replication.Command) ([]byte, error) {
	if len(command.Data) == 0 {
		return nil, wire.NewMalformedError("the command is empty")
	}
	body := command.Data[1:]
	switch kind := commandKind(command.Data[0]); kind {
	case commandWrite:
		return a.applyWrite(body)
	case commandWriteBatch:
		return decodeAndApply(body, a.applyWriteBatch)
	case commandBatch:
		return a.applyBatch(body)
	case commandCompressedBatch:
		return a.applyCompressedBatch(body)
	case commandCompressedWriteBatch:
		return nil, wire.NewMalformedError("the write batch of %d bytes cannot be decompressed", len(body))
	case commandJoin:
		return decodeAndApply(body, func(join *change.Join) ([]byte, error) {
			result, err := a.state.ApplyJoin(join)
			return wire.Marshal(&result), err
		})
	case commandChunk:
		return decodeAndApply(body, func(chunk *chunkCommand) ([]byte, error) { return nil, a.applyChunk(chunk, command.AttachmentPath) })
	case commandPatch:
		return decodeAndApply(body, a.applyPatch)
	case commandReset:
		return decodeAndApply(body, a.applyReset)
	case commandReceipts:
		return decodeAndApply(body, a.applyReceipts)
	case commandHandoff:
		return decodeAndApply(body, a.applyHandoff)
	case commandRelease:
		return decodeAndApply(body, a.applyRelease)
	case commandRestart:
		return decodeAndApply(body, func(restart *change.Restart) ([]byte, error) {
			if a.state.IsLogReleasedBy(restart) {
				a.hold = noHold
			}
			return a.appendRecords(a.state.ApplyRestart(restart), nil)
		})
	case commandAmend:
		return decodeAndApply(body, func(amendment *change.Amendment) ([]byte, error) {
			return a.appendRecords(a.state.ApplyAmendment(amendment))
		})
	case commandHold:
		return decodeAndApply(body, func(position *number) ([]byte, error) {
			check := a.state.CheckRetain
			if *position == noHold {
				check = a.state.CheckReleaseLog
			}
			if err := check(); err != nil {
				return nil, err
			}
			a.hold = uint64(*position)
			return nil, nil
		})
	case commandRaiseFloors:
		return decodeAndApply(body, a.applyRaiseFloors)
	case commandRotateReceipts:
		return decodeAndApply(body, a.sessions.rotateGeneration)
	case commandUpgradeFormat:
		return decodeAndApply(body, a.upgradeFormat)
	default:
		return nil, wire.NewMalformedError("command kind %d is unknown", kind)
	}
}

func decodeAndApply[T any, P messagePointer[T]](body []byte, apply func(P) ([]byte, error)) ([]byte, error) {
	message := P(new(T))
	if err := wire.Unmarshal(body, message); err != nil {
		return nil, err
	}
	return apply(message)
}

// startResult returns a Writer for a result of up to 32 bytes, which needs no allocation of its own.
func (a *applier) startResult() *wire.Writer {
	results := &a.results
	if results.Buffer = results.Buffer[len(results.Buffer):]; cap(results.Buffer) < 32 {
		results.Buffer = make([]byte, 0, 4096)
	}
	return results
}
