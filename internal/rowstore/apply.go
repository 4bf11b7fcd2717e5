package rowstore

import (
	"errors"
	"fmt"
	"time"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/replication"
	"github.com/tablesplit/tablesplit/internal/routing"
	"github.com/tablesplit/tablesplit/internal/wire"
)

// applyScratch is the buffers that one Apply call after another reuses.
type applyScratch struct {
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
	start := time.Now()
	t.scratch.lastIndex, t.scratch.isFilling = lastIndex, t.id != routing.TotalGroup && !t.state.IsComplete()
	defer releaseBuffers(expandWriteBatches(commands))
	pooled := t.rows.borrowBuffers()
	t.prefetchRows(commands)
	t.checkStorage(t.prefetchReceipts())
	for i := 0; i < len(commands) && t.scratch.err == nil; i++ {
		commands[i].Result, commands[i].Err = t.applyCommand(&commands[i])
		if errors.Is(commands[i].Err, wire.ErrMalformed) {
			// The leader decoded the command before it proposed it, and replicas of its release apply it.
			t.checkStorage(fmt.Errorf("this release cannot decode a command: %w", commands[i].Err))
		}
		t.deleteVoidedReceipts()
		t.floorHold.RecordResult(commands[i].Err)
	}
	t.rows.returnBuffers(pooled)
	if t.scratch.err == nil {
		t.checkStorage(t.finishApply(lastIndex))
	}
	t.engine.metrics.applySeconds.Observe(time.Since(start).Seconds())
	if t.scratch.err != nil {
		return t.engine.fail(fmt.Errorf("apply through index %d of %s: %w", lastIndex, routing.FormatGroup(t.id), t.scratch.err))
	}
	return nil
}

func (t *table) finishApply(lastIndex uint64) error {
	t.appliedIndex, t.buffers.isDirty = lastIndex, true
	previous := t.view.Load()
	if previous.state.Head != t.state.Head {
		t.log.Publish()
	}
	if previous.namespace != t.namespace {
		// A reader must see the removal of the rows and the new view together.
		t.layerMutex.Lock()
		defer t.layerMutex.Unlock()
		t.buffers.hasNewShards = true
		if err := t.drainBuffers(); err != nil {
			return err
		}
	}
	t.publish()
	if t.scratch.needsDrain {
		t.scratch.needsDrain = false
		return t.drainBuffers()
	}
	return t.commitIfFull()
}

// checkStorage makes the current Apply call fail if err is not nil.
func (t *table) checkStorage(err error) {
	if t.scratch.err == nil {
		t.scratch.err = err
	}
}

// applyCommand returns the command's own outcome. Storage errors go to checkStorage.
func (t *table) applyCommand(command *replication.Command) ([]byte, error) {
	if len(command.Data) == 0 {
		return nil, wire.NewMalformedError("the command is empty")
	}
	body := command.Data[1:]
	switch kind := commandKind(command.Data[0]); kind {
	case commandWrite:
		return t.applyWrite(body)
	case commandWriteBatch:
		return decodeAndApply(body, t.applyWriteBatch)
	case commandBatch:
		return t.applyBatch(body)
	case commandCompressedBatch:
		return t.applyCompressedBatch(body)
	case commandCompressedWriteBatch:
		return nil, wire.NewMalformedError("the write batch of %d bytes cannot be decompressed", len(body))
	case commandJoin:
		return decodeAndApply(body, func(join *change.Join) ([]byte, error) {
			result, err := t.state.ApplyJoin(join)
			return wire.Marshal(&result), err
		})
	case commandChunk:
		return decodeAndApply(body, func(chunk *chunkCommand) ([]byte, error) { return nil, t.applyChunk(chunk, command.AttachmentPath) })
	case commandPatch:
		return decodeAndApply(body, t.applyPatch)
	case commandReset:
		return decodeAndApply(body, t.applyReset)
	case commandReceipts:
		return decodeAndApply(body, t.applyReceipts)
	case commandHandoff:
		return decodeAndApply(body, t.applyHandoff)
	case commandRelease:
		return decodeAndApply(body, t.applyRelease)
	case commandRestart:
		return decodeAndApply(body, func(restart *change.Restart) ([]byte, error) {
			return t.appendRecords(t.state.ApplyRestart(restart), nil)
		})
	case commandAmend:
		return decodeAndApply(body, func(amendment *change.Amendment) ([]byte, error) {
			return t.appendRecords(t.state.ApplyAmendment(amendment))
		})
	case commandHold:
		return decodeAndApply(body, func(position *number) ([]byte, error) {
			check := t.state.CheckRetain
			if *position == noHold {
				check = t.state.CheckReleaseLog
			}
			if err := check(); err != nil {
				return nil, err
			}
			t.hold = uint64(*position)
			return nil, nil
		})
	case commandRaiseFloors:
		return decodeAndApply(body, t.applyRaiseFloors)
	case commandRotateReceipts:
		return decodeAndApply(body, t.applyRotateReceipts)
	case commandUpgradeFormat:
		return decodeAndApply(body, t.upgradeFormat)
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
func (t *table) startResult() *wire.Writer {
	results := &t.scratch.results
	if results.Buffer = results.Buffer[len(results.Buffer):]; cap(results.Buffer) < 32 {
		results.Buffer = make([]byte, 0, 4096)
	}
	return results
}
