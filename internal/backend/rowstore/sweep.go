package rowstore

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// sweepBaseRows deletes some of the base rows that live rows have superseded, and reports whether a sweep is running.
// One starts when the live layer has had as many writes as the base layer had rows, so its cost per write is bounded.
func (c *collector) sweepBaseRows(current *view) (bool, error) {
	if c.sweepKey == nil {
		if current.baseRowCount == 0 || current.unsweptCount < current.baseRowCount || !current.state.IsComplete() {
			return false, nil
		}
		c.sweepKey = []byte{}
		return true, c.runIfUnchanged(current.namespace, func() error {
			c.unsweptCount, c.buffers.isDirty = 0, true
			c.publish()
			return nil
		})
	}
	// Once the generation is durable, the durable keys are of no earlier one.
	if c.durable.Load().generation != current.generation {
		return false, nil
	}
	options := newIteratorOptions(getLiveSpan(rowSpace, c.id), change.KeyRange{Start: c.sweepKey})
	options.OnlyReadGuaranteedDurable = true
	iterator, err := c.engine.live.NewIter(options)
	if err != nil {
		return true, err
	}
	var keys [][]byte
	for isValid := iterator.First(); isValid && len(keys) < c.engine.options.sweepRate; isValid = iterator.Next() {
		keys = append(keys, bytes.Clone(iterator.Key()[livePrefixBytes:]))
	}
	if c.sweepKey = nil; iterator.Valid() {
		c.sweepKey = bytes.Clone(iterator.Key()[livePrefixBytes:])
	}
	if err := iterator.Close(); err != nil {
		return true, err
	}
	if keys, err = c.filterBaseKeys(current, keys); err == nil {
		err = c.deleteBaseRows(current, keys, 0)
	}
	if err != nil || c.sweepKey != nil {
		return true, err
	}
	return true, c.engine.flush(c.engine.base)
}

// filterBaseKeys returns those of the sorted keys that have a base row.
func (c *collector) filterBaseKeys(current *view, keys [][]byte) ([][]byte, error) {
	options := newIteratorOptions(getBaseSpan(c.id, current.generation), change.KeyRange{})
	options.UseL6Filters = true
	iterator, err := c.engine.base.NewIter(options)
	if err != nil {
		return nil, err
	}
	var baseKey []byte
	keys = slices.DeleteFunc(keys, func(key []byte) bool {
		baseKey = appendBaseKey(baseKey[:0], c.id, current.generation, key)
		// Each seek clears the iterator's error.
		isAbsent := !iterator.SeekPrefixGE(baseKey)
		err = cmp.Or(err, iterator.Error())
		return isAbsent
	})
	return keys, errors.Join(err, iterator.Close())
}
