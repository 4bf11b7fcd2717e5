package rowstore

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// trackDurability starts the requested flushes, and updates each table's durable progress after a flush.
func (e *Engine) trackDurability(ctx context.Context) {
	for err := error(nil); err == nil; err = e.fail(err) {
		select {
		case <-ctx.Done():
			return
		case <-e.flushRequested:
			// The previous flush may have satisfied the requests that arrived while it ran.
			if slices.ContainsFunc(e.listTables(), func(t *table) bool { return t.DurableIndex() < t.requestedIndex.Load() }) {
				err = e.flushTables()
			}
		case <-e.flushFinished:
			err = e.refreshDurable()
		}
	}
}

// flushTables makes everything that was applied durable.
func (e *Engine) flushTables() error {
	for _, t := range e.listTables() {
		t.commitApplied()
	}
	return errors.Join(e.flush(e.live), e.refreshDurable())
}

func (e *Engine) refreshDurable() error {
	// The list comes first, so that a table is never paired with the data of a destroyed predecessor.
	tables := e.listTables()
	iterator, err := e.live.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
	if err != nil {
		return err
	}
	defer closeQuietly(iterator)
	for _, t := range tables {
		stored, err := readProgress(iterator, t.id)
		if err != nil {
			return err
		}
		if stored != nil {
			t.raiseDurable(stored)
		}
	}
	return nil
}

func (t *table) raiseDurable(stored *progress) {
	for {
		previous := t.durable.Load()
		if stored.appliedIndex < previous.appliedIndex || t.durable.CompareAndSwap(previous, stored) {
			return
		}
	}
}
