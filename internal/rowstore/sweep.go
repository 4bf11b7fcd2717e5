package rowstore

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/tablesplit/tablesplit/internal/change"
)

// sweepBaseRows deletes some of the base rows that live rows have superseded, and reports whether a sweep is running.
// One starts when the live layer has had as many writes as the base layer had rows, so its cost per write is bounded.
func (t *table) sweepBaseRows(current *view) (bool, error) {
	c := &t.collector
	if c.sweepKey == nil {
		if current.baseRowCount == 0 || current.unsweptCount < current.baseRowCount || !current.state.IsComplete() {
			return false, nil
		}
		c.sweepKey = []byte{}
		return true, t.runIfUnchanged(current.namespace, func() error {
			t.unsweptCount, t.buffers.isDirty = 0, true
			t.publish()
			return nil
		})
	}
	// Once the generation is durable, the durable keys are of no earlier one.
	if t.durable.Load().generation != current.generation {
		return false, nil
	}
	options := newIteratorOptions(getLiveSpan(rowSpace, t.id), change.KeyRange{Start: c.sweepKey})
	options.OnlyReadGuaranteedDurable = true
	iterator, err := t.engine.live.NewIter(options)
	if err != nil {
		return true, err
	}
	var keys [][]byte
	for isValid := iterator.First(); isValid && len(keys) < sweepRate; isValid = iterator.Next() {
		keys = append(keys, bytes.Clone(iterator.Key()[livePrefixBytes:]))
	}
	if c.sweepKey = nil; iterator.Valid() {
		c.sweepKey = bytes.Clone(iterator.Key()[livePrefixBytes:])
	}
	if err := iterator.Close(); err != nil {
		return true, err
	}
	if keys, err = t.filterBaseKeys(current, keys); err == nil {
		err = t.deleteBaseRows(current, keys, 0)
	}
	if err != nil || c.sweepKey != nil {
		return true, err
	}
	return true, t.engine.flush(t.engine.base)
}

// filterBaseKeys returns those of the sorted keys that have a base row.
func (t *table) filterBaseKeys(current *view, keys [][]byte) ([][]byte, error) {
	options := newIteratorOptions(getBaseSpan(t.id, current.generation), change.KeyRange{})
	options.UseL6Filters = true
	iterator, err := t.engine.base.NewIter(options)
	if err != nil {
		return nil, err
	}
	var baseKey []byte
	keys = slices.DeleteFunc(keys, func(key []byte) bool {
		baseKey = appendBaseKey(baseKey[:0], t.id, current.generation, key)
		// Each seek clears the iterator's error.
		isAbsent := !iterator.SeekPrefixGE(baseKey)
		err = cmp.Or(err, iterator.Error())
		return isAbsent
	})
	return keys, errors.Join(err, iterator.Close())
}
