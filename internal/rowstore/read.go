package rowstore

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/internal/change"
)

// readRow returns the stored row or tombstone of key, and a view that is no newer than the read.
func (t *table) readRow(key []byte) (change.Row, *view, error) {
	row, current, err := t.readCommittedRow(key, true)
	if current == nil && err == nil {
		t.drainIfOpen()
		return t.readCommittedRow(key, false)
	}
	return row, current, err
}

// readCommittedRow is readRow, but with checksBuffers it returns no view if the row may be only in a write buffer.
func (t *table) readCommittedRow(key []byte, checksBuffers bool) (change.Row, *view, error) {
	t.layerMutex.RLock()
	defer t.layerMutex.RUnlock()
	row, current := change.Row{Key: key}, t.view.Load()
	if t.isClosed.Load() || t.engine.getFatalError() != nil {
		return row, nil, t.newClosedError()
	}
	stored, isCached := t.engine.rowCache.Get(nil, current.namespace, key)
	if !isCached && checksBuffers && t.buffers.mayHaveKey(key) {
		return row, nil, nil
	}
	if !isCached {
		lookup := rowLookup{engine: t.engine, group: t.id, progress: &current.progress}
		var err error
		if stored, _, err = lookup.read(nil, key); err != nil {
			return row, nil, t.engine.fail(err)
		}
	}
	return row, current, t.engine.fail(decodeStoredRow(stored, &row))
}

// rowCursor reads both layers as of one view, bypassing the row cache.
type rowCursor struct {
	table *table
	view  *view
	// base is nil if the table has no base rows.
	live, base *pebble.Iterator
	// row is valid until the cursor moves.
	row     change.Row
	seekKey []byte
}

func (t *table) openCursor(keys change.KeyRange) (*rowCursor, error) {
	c := &rowCursor{table: t}
	return c, t.runDrained(func() (err error) {
		c.view = t.view.Load()
		c.live, err = t.engine.live.NewIter(newIteratorOptions(getLiveSpan(rowSpace, t.id), keys))
		if err == nil && t.baseRowCount > 0 {
			c.base, err = t.engine.base.NewIter(newIteratorOptions(getBaseSpan(t.id, t.generation), keys))
		}
		return err
	})
}

func (c *rowCursor) close() {
	closeQuietly(c.live)
	if c.base != nil {
		closeQuietly(c.base)
	}
}

// loadRow sets row from the current key of iterator.
func (c *rowCursor) loadRow(iterator *pebble.Iterator, prefixBytes int) error {
	c.row.Key = iterator.Key()[prefixBytes:]
	stored, err := iterator.ValueAndErr()
	if err == nil {
		err = decodeStoredRow(stored, &c.row)
	}
	return c.table.engine.fail(err)
}

func (c *rowCursor) checkIterators() error {
	err := c.live.Error()
	if c.base != nil {
		err = errors.Join(err, c.base.Error())
	}
	return c.table.engine.fail(err)
}

// visitRange calls visit with each live row in key order, until it returns false or an error.
func (c *rowCursor) visitRange(visit func(*change.Row) (bool, error)) error {
	hasLive, hasBase := c.live.First(), c.base != nil && c.base.First()
	for isChecked := false; hasLive || hasBase; {
		order := -1
		if hasLive && hasBase {
			order = bytes.Compare(c.live.Key()[livePrefixBytes:], c.base.Key()[basePrefixBytes:])
		} else if !isChecked {
			// A layer that ended with an error must not uncover the other's rows.
			if err := c.checkIterators(); err != nil {
				return err
			}
			isChecked = true
		}
		var err error
		if hasLive && order <= 0 {
			err = c.loadRow(c.live, livePrefixBytes)
		} else {
			order, err = 1, c.loadRow(c.base, basePrefixBytes)
		}
		proceed := true
		if err == nil && !c.row.Deleted {
			proceed, err = visit(&c.row)
		}
		if err != nil || !proceed {
			return err
		}
		if order <= 0 {
			hasLive = c.live.Next()
		}
		if order >= 0 {
			hasBase = c.base.Next()
		}
	}
	return c.checkIterators()
}

// seekRow sets row to the row or tombstone of key. An absent row is a tombstone of version zero.
func (c *rowCursor) seekRow(key []byte) error {
	if c.seekKey = appendLiveKey(c.seekKey[:0], rowSpace, c.table.id, key); c.live.SeekPrefixGE(c.seekKey) {
		return c.loadRow(c.live, livePrefixBytes)
	}
	if c.base != nil && c.live.Error() == nil {
		if c.seekKey = appendBaseKey(c.seekKey[:0], c.table.id, c.view.generation, key); c.base.SeekPrefixGE(c.seekKey) {
			return c.loadRow(c.base, basePrefixBytes)
		}
	}
	c.row = change.Row{Key: key, Deleted: true}
	return c.checkIterators()
}
