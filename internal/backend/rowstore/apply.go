package rowstore

import (
	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// applier executes a table's commands. It belongs to the holder of applyMutex.
type applier struct {
	*table
	rows  workingSet
	hints hintChecker
	// workingSetBytes is the size from which prefetchRows defers the remaining rows.
	workingSetBytes int64
	// unchangedKeys is the keys whose tombstones are being collected, less those that were written since.
	unchangedKeys map[string]struct{}

	// One step after another reuses these buffers.
	key, value, patched, delta []byte
	deferredRow                []byte
	patcher                    rowPatcher
	records                    []change.Record
	// results holds the results of the current step. The proposers keep them, so it is only ever appended to.
	results wire.Writer
	// lastIndex is at or above the index of the current step's last entry.
	lastIndex uint64
	// isFilling means that the table is a shard whose copy is not complete. It will not evaluate writes soon, so it caches no row.
	isFilling bool
	// needsDrain means that lookups must see the current step's batch once the step ends.
	needsDrain bool
	// err is the first storage error of the current step.
	err error
}

// checkStorage makes the current step fail if err is not nil.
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
