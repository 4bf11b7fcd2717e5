package rowstore

import (
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// commitIfFull starts to commit the active buffer if that is worth it. Like the next two, it runs between commands.
func (t *table) commitIfFull() error {
	if !t.buffers.isFull(len(t.sessions.journal.Buffer)) {
		return nil
	}
	return t.startCommit()
}

// startCommit adds the receipts and the progress to the active buffer, and starts to commit it.
func (t *table) startCommit() error {
	if err := t.buffers.waitForCommit(); err != nil {
		return err
	}
	t.sessions.journalReceipts()
	if t.buffers.hasNewShards {
		shards := list[change.ShardState, *change.ShardState](t.state.Shards)
		t.buffers.setKey(shardSpace, nil, wire.Marshal(&shards))
	}
	t.buffers.setKey(progressSpace, nil, wire.Marshal(&t.progress))
	t.buffers.startCommit()
	return nil
}

// drainBuffers brings the live layer up to date.
func (t *table) drainBuffers() error {
	if t.buffers.isDirty {
		if err := t.startCommit(); err != nil {
			return err
		}
	}
	return t.buffers.waitForCommit()
}

// runDrained is runExclusively with the live layer up to date, so that a snapshot is in step with the view.
func (t *table) runDrained(run func() error) error {
	// Writes then wait only for the commit of what arrives meanwhile.
	t.commitApplied()
	return t.runExclusively(func() error {
		if err := t.drainBuffers(); err != nil {
			return err
		}
		return run()
	})
}

// commitApplied returns when the live layer has everything that was applied before the call, or the table is closed or has
// failed. The caller does not hold applyMutex, so Apply continues meanwhile.
func (t *table) commitApplied() {
	b := &t.buffers
	var committed chan struct{}
	// The first pass waits for a commit that is running, which startCommit would do under the mutex.
	for _, startsCommit := range []bool{false, true} {
		err := t.runExclusively(func() (err error) {
			if startsCommit && b.isDirty && (b.committed == committed || !b.isCommitting()) {
				err = t.startCommit()
			}
			committed = b.committed
			return err
		})
		if err == nil && committed != nil {
			<-committed
		}
	}
}
