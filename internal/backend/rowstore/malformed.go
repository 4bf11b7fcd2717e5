package rowstore

import (
	"bytes"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/admission"
)

// Before cluster version 5, a write buffer above 4 GiB stored unrelated bytes in place of each later change, under valid
// checksums. Those bytes are almost never a row of the table, so they prove the loss without another replica.

// findMalformedKey returns the first key in keys whose row or delta in the live layer no command can have stored, or none.
// Unlike any other read, it does not stop the node for such a key.
func (t *table) findMalformedKey(ctx context.Context, keys change.KeyRange) (found keyList, err error) {
	layers, err := t.openLayerSnapshot()
	if err != nil {
		return nil, err
	}
	defer closeQuietly(layers)
	work := admission.NewWork(ctx, admission.Bulk)
	err = work.Run(func() error {
		return work.RunPinned(func() error {
			return layers.useCursor(keys, func(cursor *rowCursor) (err error) {
				found, err = (&rowInspector{rowCursor: cursor, work: work}).inspectRange(keys)
				return err
			})
		})
	})
	return found, err
}

type rowInspector struct {
	*rowCursor
	work  *admission.Work
	cells [][]byte
}

func (i *rowInspector) inspectRange(keys change.KeyRange) (found keyList, err error) {
	// The rows come first, because isDeltaWellFormed relies on them.
	for _, space := range [...]keySpace{rowSpace, deltaSpace} {
		bounds, lastKey := newIteratorOptions(getLiveSpan(space, i.table.id), keys), bytes.Clone(keys.Start)
		span := pebble.KeyRange{Start: bounds.LowerBound, End: bounds.UpperBound}
		var admissionErr error
		err := visitSpan(i.layerSnapshot.live, span, func(iterator *pebble.Iterator) (bool, error) {
			lastKey = append(lastKey[:0], iterator.Key()[livePrefixBytes:]...)
			isWellFormed, err := i.inspectEntry(space, lastKey, iterator)
			if err == nil && !isWellFormed {
				found = keyList{lastKey}
			}
			admissionErr = i.work.AddRow()
			return isWellFormed && admissionErr == nil, err
		})
		if errors.Is(err, errMalformedDelta) {
			// The iterator could not compose the deltas of the key after lastKey.
			return keyList{lastKey}, nil
		}
		if err = errors.Join(i.table.engine.fail(err), admissionErr); err != nil || found != nil {
			return found, err
		}
	}
	return nil, nil
}

func (i *rowInspector) inspectEntry(space keySpace, key []byte, iterator *pebble.Iterator) (isWellFormed bool, err error) {
	value, err := iterator.ValueAndErr()
	if err != nil || i.table.engine.options.Schema.ValidateKey(key) != nil {
		return false, err
	}
	if space == rowSpace {
		return i.isRowWellFormed(key, value), nil
	}
	return i.isDeltaWellFormed(key, value)
}

func (i *rowInspector) isRowWellFormed(key, stored []byte) bool {
	row := change.Row{Key: key}
	if decodeStoredRow(stored, &row) != nil || row.Shard != i.table.engine.computeShard(key) {
		return false
	}
	if row.Deleted {
		return len(row.Value) == 0
	}
	var err error
	i.cells, err = i.table.engine.options.Schema.GetLatest().DecodeCells(i.cells, key, row.Value)
	return err == nil
}

// isDeltaWellFormed reports whether key has a live row to which delta applies.
func (i *rowInspector) isDeltaWellFormed(key, delta []byte) (bool, error) {
	iterator, err := i.seekKey(key)
	if iterator == nil {
		return false, err
	}
	stored, err := iterator.ValueAndErr()
	if err != nil {
		return false, err
	}
	var row change.Row
	if decodeStoredRow(stored, &row) != nil || row.Deleted {
		return false, nil
	}
	stored, err = i.patcher.applyDelta(stored, delta)
	return err == nil && i.isRowWellFormed(key, stored), nil
}
