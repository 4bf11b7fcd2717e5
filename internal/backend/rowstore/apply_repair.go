package rowstore

import (
	"errors"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func (a *applier) applyPatch(patch *change.Patch) ([]byte, error) {
	return nil, a.state.ApplyPatch(patch, func(row *change.Row, replaces func(change.Version) bool) {
		entry, stored := a.getWorkingRow(row.Key)
		isReplaced := replaces(stored.Version)
		if !row.Deleted && (stored.Deleted || !isReplaced) {
			patched, err := a.applyLaterDelta(row, replaces)
			if a.checkStorage(err); patched != nil {
				row, isReplaced = patched, true
			}
		}
		if !isReplaced {
			return
		}
		if stored.Deleted && !row.Deleted {
			a.rowCount++
		} else if !stored.Deleted && row.Deleted {
			a.rowCount--
		}
		a.putRow(row, nil, entry, false)
	})
}

// applyLaterDelta returns a repair's row with the key's delta applied, if only that delta outranks it, or else nil.
// Unlike a later whole row, a later delta has not corrected the wrong or missing row below it.
func (a *applier) applyLaterDelta(row *change.Row, replaces func(change.Version) bool) (*change.Row, error) {
	// After a reset in this step, the layers still have the discarded deltas.
	if !a.buffers.hasDeltas.Load() || a.namespace != a.view.Load().namespace {
		return nil, nil
	}
	stored, delta, err := a.readRowAndDelta(row.Key)
	if len(delta) == 0 || err != nil {
		return nil, err
	}
	below := change.Row{Key: row.Key}
	version, patch, err := decodeDelta(delta)
	err = errors.Join(err, decodeStoredRow(stored, &below))
	if err != nil || replaces(version) || !replaces(below.Version) {
		return nil, err
	}
	value, err := a.engine.options.Schema.ApplyPatch(nil, row.Value, patch)
	return &change.Row{Shard: row.Shard, Key: row.Key, Value: value, Version: version}, err
}

// readRowAndDelta returns the key's last whole row or tombstone, and the delta of the changes after it.
func (a *applier) readRowAndDelta(key []byte) (stored, delta []byte, err error) {
	lookup, err := a.openLookup(&a.progress, false)
	if err != nil {
		return nil, nil, err
	}
	defer lookup.close()
	entry := workingRow{key: key}
	if err = lookup.readUnpatchedRow(&entry); err == nil {
		delta, err = lookup.readDelta(key)
	}
	stored, delta = entry.stored, append([]byte(nil), delta...)
	for _, buffer := range [...]*rowBuffer{&a.buffers.sealed.rows, &a.buffers.active.rows} {
		switch row, _ := buffer.findRow(key); {
		case row == nil || err != nil:
		case row.delta.isEmpty():
			stored, delta = buffer.getBytes(row.stored), nil
		default:
			delta, err = composeDeltas(nil, delta, buffer.getBytes(row.delta))
		}
	}
	return stored, delta, err
}
