package capture

import (
	"slices"
	"sort"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// maxFeedBytes bounds the entries of a feed. Its session has at most as much again while it decodes them.
	maxFeedBytes = 2 << 20
	// wakeupBytes of unread entries wake the session before its page interval ends.
	wakeupBytes = 128 << 10
	slabBytes   = 16 << 10
	// entryOverheadBytes is the size of a feedEntry.
	entryOverheadBytes = 40
)

// feedEntry is one pgoutput message. It is immutable.
type feedEntry struct {
	commitLSN pglogrepl.LSN
	data      []byte
	// relation is nil unless data is a change. A session may start after the server has sent that message.
	relation *relationMessage
}

// logFeed is one log's part of its database's pgoutput stream. The multiplexer's mutex guards it.
//
// It is filled also while the log has no session, and keeps the entries that a session has read for as long as they
// fit. So a session that starts late, or starts again, usually needs no replay by the server.
type logFeed struct {
	store         *meta.Store
	messagePrefix string
	// sender fills the feed. It is nil while the feed is detached.
	sender       *walSender
	isSubscribed bool
	// err ends the session once it has read every entry.
	err error
	// wakeup is for the session, and drained for a sender that waits for it.
	wakeup, drained wait.Signal
	// isIdle makes the next entry wake the session.
	isIdle bool
	// blockedTime is how long senders have waited since the session last kept up.
	blockedTime time.Duration

	// entries has every transaction that commits from firstLSN on and before nextLSN, and nextIndex messages of the one
	// at nextLSN. The sender's completeLSN replaces a lower nextLSN.
	entries           []feedEntry
	firstLSN, nextLSN pglogrepl.LSN
	nextIndex         int
	readCount         int
	// byteCount is the size of entries, and unreadBytes that of those from readCount on.
	byteCount, unreadBytes int
	slab                   []byte

	// openLSN is the transaction whose Begin is in entries and whose Commit is not, or 0.
	openLSN pglogrepl.LSN
	// messageCount counts the messages that the sender has had for this log in the transaction at countedLSN.
	countedLSN   pglogrepl.LSN
	messageCount int
	// replicatedLSN is the last transaction whose current kind is meta.MessageReplicated.
	replicatedLSN pglogrepl.LSN
	// hasOwnRows is set by the first change that originated in the store.
	hasOwnRows bool
	// isUrgent makes the next Commit wake the session.
	isUrgent bool
	// lastEntryLSN is the commit of the last entry that was appended.
	lastEntryLSN pglogrepl.LSN
	flush        flushProgress
}

func newLogFeed(store *meta.Store, messagePrefix string, startLSN pglogrepl.LSN) *logFeed {
	return &logFeed{
		store: store, messagePrefix: messagePrefix, firstLSN: startLSN, nextLSN: startLSN,
		wakeup: wait.NewSignal(), drained: wait.NewSignal(),
	}
}

func (e *feedEntry) countBytes() int { return len(e.data) + entryOverheadBytes }

// appendEntry copies the entry's data.
func (f *logFeed) appendEntry(entry feedEntry) {
	if len(entry.data) > cap(f.slab)-len(f.slab) {
		f.slab = make([]byte, 0, max(slabBytes, len(entry.data)))
	}
	start := len(f.slab)
	f.slab = append(f.slab, entry.data...)
	entry.data = slices.Clip(f.slab[start:])
	f.entries, f.lastEntryLSN = append(f.entries, entry), entry.commitLSN
	f.byteCount, f.unreadBytes = f.byteCount+entry.countBytes(), f.unreadBytes+entry.countBytes()
	for f.byteCount > maxFeedBytes && f.readCount > 0 {
		f.dropEntries(1)
	}
	if f.isIdle || f.unreadBytes >= wakeupBytes {
		f.isIdle = false
		f.wakeup.Notify()
	}
}

// dropEntries removes the first count entries.
func (f *logFeed) dropEntries(count int) {
	for i := range count {
		entry := &f.entries[i]
		f.byteCount, f.firstLSN = f.byteCount-entry.countBytes(), max(f.firstLSN, entry.commitLSN+1)
		if i >= f.readCount {
			f.unreadBytes -= entry.countBytes()
		}
	}
	f.entries, f.readCount = f.entries[count:], max(f.readCount-count, 0)
	if len(f.entries) == 0 {
		f.entries = nil
	}
}

func (f *logFeed) countEntriesBefore(lsn pglogrepl.LSN) int {
	return sort.Search(len(f.entries), func(i int) bool { return f.entries[i].commitLSN >= lsn })
}

// skipTo removes the transactions that commit before startLSN, except for those that a session has yet to read.
func (f *logFeed) skipTo(startLSN pglogrepl.LSN) {
	if f.isSubscribed {
		f.dropEntries(min(f.countEntriesBefore(startLSN), f.readCount))
		return
	}
	f.dropEntries(f.countEntriesBefore(startLSN))
	f.firstLSN = max(f.firstLSN, startLSN)
	if f.nextLSN < startLSN {
		f.nextLSN, f.nextIndex, f.openLSN = startLSN, 0, 0
	}
	f.drained.Notify()
}

// takeUnread returns the entries that the session has not read.
func (f *logFeed) takeUnread() []feedEntry {
	if f.unreadBytes < maxFeedBytes/2 {
		f.blockedTime = 0
	}
	unread := slices.Clip(f.entries[f.readCount:])
	f.readCount, f.unreadBytes = len(f.entries), 0
	f.drained.Notify()
	return unread
}

// getCompleteLSN returns the LSN before which the feed has had every commit.
func (f *logFeed) getCompleteLSN() pglogrepl.LSN {
	if f.sender == nil {
		return f.nextLSN
	}
	return max(f.nextLSN, f.sender.completeLSN)
}

// attach makes sender fill the feed, unless it has passed a message that the feed lacks.
func (f *logFeed) attach(sender *walSender) (isAttached bool) {
	if !sender.publishes(f) || sender.getUnreadLSN() > f.getCompleteLSN() {
		return false
	}
	f.detach()
	f.sender, f.countedLSN, f.blockedTime = sender, 0, 0
	return true
}

func (f *logFeed) detach() {
	if complete := f.getCompleteLSN(); complete > f.nextLSN {
		f.nextLSN, f.nextIndex = complete, 0
	}
	f.sender = nil
	f.drained.Notify()
}

// addMessage takes a message of the sender's current transaction. kind is 0 for a change.
func (f *logFeed) addMessage(entry feedEntry, kind byte, begin []byte) {
	f.messageCount++
	lsn := entry.commitLSN
	if lsn == f.nextLSN && f.messageCount <= f.nextIndex {
		return
	}
	f.nextLSN, f.nextIndex = lsn, f.messageCount
	if kind == meta.MessageReplicated {
		f.replicatedLSN = lsn
	} else if kind != 0 {
		f.replicatedLSN, f.isUrgent = 0, true
	}
	// The decoder looks at replicated changes only for their effect on the store's own.
	if f.replicatedLSN == lsn && !f.hasOwnRows {
		return
	}
	f.hasOwnRows = f.hasOwnRows || kind == 0
	if f.openLSN != lsn {
		f.openLSN = lsn
		f.appendEntry(feedEntry{commitLSN: lsn, data: begin})
	}
	f.appendEntry(entry)
}

// addCommit ends a transaction for which addMessage was called.
func (f *logFeed) addCommit(entry feedEntry) {
	if f.openLSN == entry.commitLSN {
		f.appendEntry(entry)
	}
	f.nextLSN, f.nextIndex, f.openLSN = entry.commitLSN+1, 0, 0
	if f.isUrgent {
		f.isUrgent = false
		f.wakeup.Notify()
	}
}

// reset makes the feed empty and detached, so that it can be filled from startLSN on.
func (f *logFeed) reset(startLSN pglogrepl.LSN) {
	f.detach()
	f.dropEntries(len(f.entries))
	f.firstLSN, f.nextLSN, f.nextIndex = startLSN, startLSN, 0
	f.openLSN, f.replicatedLSN, f.hasOwnRows = 0, 0, false
}
