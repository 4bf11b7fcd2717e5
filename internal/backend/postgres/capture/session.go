package capture

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/snapshot"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const (
	// pageInterval is how long records are collected into one page. A handoff record does not wait.
	// Each page costs a commit in every shard, and each commit wakes every WAL sender of its server.
	pageInterval = 100 * time.Millisecond
	// A page costs three commits, so the shards' logs have longer ones if there are over maxFrequentLogCount.
	maxFrequentLogCount = 32
	// copyPageInterval applies while most shards are being copied, and leaves the CPU of those commits to the copy.
	// It would otherwise take most of the time within which a handoff needs the new owner to catch up.
	copyPageInterval = 300 * time.Millisecond
	// idleReadInterval is below the resolution of walBacklog.
	idleReadInterval = heartbeatInterval / 2
)

// tailSession decodes one log from its start_lsn on.
type tailSession struct {
	decoder
	start       numbering
	startTime   time.Time
	multiplexer *multiplexer
	feed        *logFeed
	// relations has the last definition of each relation that the decoder has had.
	relations map[uint32]*relationMessage
	// storageVersion is a result of storageVersionColumn from before a CheckDescription that passed.
	storageVersion atomic.Pointer[string]
	// completeLSN follows every commit that the decoder has had.
	completeLSN pglogrepl.LSN
	// lastRecord is at least the position of the last record that a sink can lack.
	lastRecord *recordPosition
	lastAnchor time.Time
	// initialLSN is the end of the WAL when the session began, and 0 once it has decoded a later commit.
	initialLSN pglogrepl.LSN
}

// NewTailSession returns a session that passes the pages after a position to receive, each once it is reserved.
func NewTailSession(ctx context.Context, tailer *LogTailer, bound *meta.Binding, after uint64, receive func(change.Page) error) (*tailSession, error) {
	store := tailer.Store
	head := tailer.Slot.getHead()
	current, err := readNumbering(ctx, head)
	if err != nil {
		return nil, err
	}
	progress := newProgressReporter(head, current)
	pages := &pager{log: store.Options.Log, jumps: current.jumps, page: change.Page{After: after, Through: after}}
	provisional := &provisionalQueue{head: head}
	pages.emit = func(page change.Page) error { return provisional.addPage(ctx, page) }
	keys := snapshot.NewKeyRecorder(head, bound)
	tables, err := newTableSet(ctx, store, bound)
	if err != nil {
		return nil, err
	}
	lastRecord := &recordPosition{position: after}
	provisional.emit = func(page change.Page) error {
		if err := keys.FlushKeys(ctx); err != nil {
			return err
		}
		if page.Through > pages.marked || pages.displaced > page.After {
			if err := progress.writeProgress(ctx, readerProgress{reserved: page.Through, displaced: pages.displaced}); err != nil {
				return err
			}
		} else if err := progress.requireCurrent(ctx); err != nil {
			return err
		}
		lastRecord.addPage(&page)
		return receive(page)
	}
	return &tailSession{decoder: decoder{store: store, tailer: tailer, bound: bound, tables: tables, pages: pages,
		partitions: partitionChecker{store, map[uint32]bool{}}, provisional: provisional,
		keys: keys, lookups: &lookupBudget{}, startPosition: after,
		progress: progress, feedback: &slotFeedback{progress: progress}, Epochs: make([]uint32, store.Options.ShardCount)},
		start: current, startTime: time.Now(), lastRecord: lastRecord,
		relations: map[uint32]*relationMessage{}, initialLSN: current.flushLSN}, nil
}

func (t *tailSession) run(ctx context.Context) error {
	defer t.uncommitted.Reset()
	format := streamFormat{
		serverStart: t.start.serverStart, isText: t.bound.HasTextLog(),
		hasLeafPublications: t.tables.needsLeafPublication(),
	}
	t.multiplexer, t.feed = t.tailer.Slot.group.subscribe(t.store, t.bound.MessagePrefix, t.start.startLSN, format)
	defer t.multiplexer.unsubscribe(t.feed)
	defer context.AfterFunc(t.multiplexer.lifetime, t.feed.wakeup.Notify)()
	t.tailer.session.Store(t)
	defer t.tailer.session.Store(nil)
	err := t.pages.checkStart()
	for err == nil {
		err = t.deliverBatch(ctx)
	}
	return err
}

func (t *tailSession) deliverBatch(ctx context.Context) error {
	if err := t.decodeBatch(ctx); err != nil {
		return err
	}
	if err := t.flushPage(); err != nil {
		return err
	}
	if len(t.provisional.pages) == 0 {
		t.tailer.backlog.advanceTo(t.completeLSN)
	}
	// Before the first marker there may be a gap, and merged transactions are delivered only with the last of them.
	if len(t.provisional.pages) == 0 && t.hasMarker.Load() && len(t.merger.writerIDs) == 0 {
		t.multiplexer.reportDelivery(t.feed, t.completeLSN, t.lastRecord.position)
	}
	if err := t.provisional.requestCommit(ctx); err != nil || time.Since(t.lastAnchor) < heartbeatInterval {
		return err
	}
	t.lastAnchor = time.Now()
	hasMoved, err := t.feedback.storeAnchor(ctx, t.tailer.Slot.retained.Load())
	if hasMoved {
		t.multiplexer.needsConfirmation.Store(true)
	}
	return err
}

// flushPage emits even an empty page once the session has passed whatever stopped its predecessor.
func (t *tailSession) flushPage() error {
	if t.initialLSN == 0 || t.decodedLSN < t.initialLSN || t.pages.isPartial {
		return t.pages.flush()
	}
	t.initialLSN = 0
	return t.pages.emitCommitted()
}

// decodeBatch waits for a message, and decodes those that arrive within the page interval of it.
func (t *tailSession) decodeBatch(ctx context.Context) error {
	t.feed.wakeup.WaitAtMost(ctx, idleReadInterval)
	deadline := time.Now().Add(t.tailer.getPageInterval())
	for isFirst := true; ctx.Err() == nil; isFirst = false {
		read, err := t.multiplexer.readFeed(t.feed, !time.Now().Before(deadline))
		if err != nil {
			return err
		}
		if err := t.decodeEntries(ctx, read.entries); err != nil {
			return err
		}
		if t.completeLSN = read.completeLSN; read.endsPage || isFirst && len(read.entries) == 0 {
			return nil
		}
		t.feed.wakeup.WaitAtMost(ctx, time.Until(deadline))
	}
	return ctx.Err()
}

func (t *tailSession) decodeEntries(ctx context.Context, entries []feedEntry) error {
	for i := range entries {
		if relation := entries[i].relation; relation != nil && t.relations[relation.id] != relation {
			t.relations[relation.id] = relation
			if err := t.decode(ctx, relation.data); err != nil {
				return err
			}
		}
		if err := t.decode(ctx, entries[i].data); err != nil {
			return err
		}
	}
	return nil
}

func (l *LogTailer) getPageInterval() time.Duration {
	if l.Loads.IsMostlyIncomplete() {
		return copyPageInterval
	}
	if options := &l.Store.Options; options.Log >= 0 && options.ShardCount > maxFrequentLogCount {
		return 2 * pageInterval
	}
	return pageInterval
}
