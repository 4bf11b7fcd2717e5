package rowstore

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// layerSnapshot is both layers as of one view. Unlike an iterator, it keeps no memtable in memory, so it may stay open for long.
type layerSnapshot struct {
	table      *table
	view       *view
	live, base *pebble.Snapshot
}

func (t *table) openLayerSnapshot() (*layerSnapshot, error) {
	s := &layerSnapshot{table: t}
	return s, t.runDrained(func() error {
		s.view, s.live, s.base = t.view.Load(), t.engine.live.NewSnapshot(), t.engine.base.NewSnapshot()
		return nil
	})
}

func (s *layerSnapshot) Close() error { return errors.Join(s.live.Close(), s.base.Close()) }

// rowCursor reads the rows of a layerSnapshot, bypassing the row cache.
type rowCursor struct {
	*layerSnapshot
	live, deltas *pebble.Iterator
	// base is nil if the table has no base rows.
	base rowIterator
	// row and delta, which is nil if the current key has none, are valid until the cursor moves.
	row      change.Row
	delta    []byte
	patcher  rowPatcher
	layerKey []byte
}

// useCursor calls use with a cursor over keys.
func (s *layerSnapshot) useCursor(keys change.KeyRange, use func(*rowCursor) error) (err error) {
	c := &rowCursor{layerSnapshot: s, patcher: rowPatcher{schema: s.table.engine.options.Schema}}
	if c.live, err = s.live.NewIter(newIteratorOptions(getLiveSpan(rowSpace, s.table.id), keys)); err != nil {
		return err
	}
	defer closeQuietly(c.live)
	if c.deltas, err = s.live.NewIter(newIteratorOptions(getLiveSpan(deltaSpace, s.table.id), keys)); err != nil {
		return err
	}
	defer closeQuietly(c.deltas)
	if s.view.baseRowCount > 0 {
		options := newIteratorOptions(getBaseSpan(s.table.id, s.view.generation), keys)
		if c.base, err = openBaseIterator(s.base, s.table.id, s.view.generation, options); err != nil {
			return err
		}
		defer closeQuietly(c.base)
	}
	return use(c)
}

// visitKeys calls visit with the row or tombstone of each key. An absent row is a tombstone of version zero.
func (s *layerSnapshot) visitKeys(keys [][]byte, visit func(*change.Row) error) error {
	return s.useCursor(change.KeyRange{}, func(c *rowCursor) error {
		for _, key := range keys {
			iterator, err := c.seekKey(key)
			if c.row = (change.Row{Key: key, Deleted: true}); iterator != nil {
				err = c.loadRow(key, iterator)
			}
			if err == nil {
				err = visit(&c.row)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// loadRow sets row from iterator, which is at key, and from delta.
func (c *rowCursor) loadRow(key []byte, iterator rowIterator) error {
	c.row.Key = key
	stored, err := iterator.ValueAndErr()
	if err == nil {
		stored, err = c.patcher.applyDelta(stored, c.delta)
	}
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

// advanceDeltas sets delta to that of key, which is not below the previous call's.
func (c *rowCursor) advanceDeltas(key []byte) (err error) {
	for c.delta = nil; c.deltas.Valid(); c.deltas.Next() {
		if order := bytes.Compare(c.deltas.Key()[livePrefixBytes:], key); order > 0 {
			return nil
		} else if order == 0 {
			c.delta, err = c.deltas.ValueAndErr()
			return c.table.engine.fail(err)
		}
	}
	return c.table.engine.fail(c.deltas.Error())
}

// visitPositions calls visit with each row key, in order, and the iterator that is at its row or tombstone.
func (c *rowCursor) visitPositions(visit func(key []byte, iterator rowIterator) (bool, error)) error {
	hasLive, hasBase := c.live.First(), c.base != nil && c.base.First()
	c.deltas.First()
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
		iterator, prefixBytes := rowIterator(c.live), livePrefixBytes //nolint:unconvert // See generatedrows.go.
		if !hasLive || order > 0 {
			order, iterator, prefixBytes = 1, c.base, basePrefixBytes
		}
		key := iterator.Key()[prefixBytes:]
		if err := c.advanceDeltas(key); err != nil {
			return err
		}
		if proceed, err := visit(key, iterator); err != nil || !proceed {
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

// seekKey returns the iterator that is at the row or tombstone of key, or nil if there is none.
func (c *rowCursor) seekKey(key []byte) (_ rowIterator, err error) {
	c.layerKey = appendLiveKey(c.layerKey[:0], deltaSpace, c.table.id, key)
	if c.delta, _, err = seekValue(c.deltas, c.layerKey); err != nil {
		return nil, c.table.engine.fail(err)
	}
	if c.layerKey = appendLiveKey(c.layerKey[:0], rowSpace, c.table.id, key); c.live.SeekPrefixGE(c.layerKey) {
		return c.live, nil
	}
	if c.base != nil && c.live.Error() == nil {
		if c.layerKey = appendBaseKey(c.layerKey[:0], c.table.id, c.view.generation, key); c.base.SeekPrefixGE(c.layerKey) {
			return c.base, nil
		}
	}
	return nil, c.checkIterators()
}
