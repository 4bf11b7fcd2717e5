package replication

import (
	"math"

	"go.etcd.io/raft/v3"

	"github.com/tablesplit/tablesplit/internal/cluster/replication/wal"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

const (
	compactionTicks   = 5
	flushRequestTicks = 2 * electionTicks
	// The log is kept up to catchUpFactor times RetainLogBytes for a reachable
	// member, and a group accepts no entries beyond fullFactor times.
	catchUpFactor = 4
	fullFactor    = 5
	// attachmentFactor is the size of the attachment limits relative to the log limits.
	attachmentFactor = 2
	// maxRelocationBytes bounds a log that is rewritten to unpin old segments.
	maxRelocationBytes = 4 << 20
)

// evictCaches drops the entries that nobody is expected to read again, and more if the cache is over its limit.
// Raft keeps unsynced entries itself.
func (l *loop) evictCaches() {
	var cacheBytes int64
	for _, r := range l.replicas {
		index := r.dispatchedIndex
		if r.state == raft.StateLeader {
			index = min(index, r.leadership.liveRetainIndex)
		}
		r.evictCache(index)
		cacheBytes += r.log.cacheBytes
	}
	for _, getLimit := range []func(*replica) uint64{
		func(r *replica) uint64 { return r.dispatchedIndex },
		func(r *replica) uint64 { return r.log.getLastIndex() },
	} {
		if cacheBytes <= l.host.options.CacheBytes {
			break
		}
		cacheBytes = 0
		for _, r := range l.replicas {
			r.evictCache(getLimit(r))
			cacheBytes += r.log.cacheBytes
		}
	}
	l.host.metrics.cacheBytes.Set(float64(cacheBytes))
}

func (r *replica) evictCache(index uint64) {
	if r.relocationSequence <= r.loop.syncedSequence {
		r.log.evictCache(index)
	}
}

// logUsage is the node's disk usage at the start of a compaction pass.
type logUsage struct {
	currentSegment uint32
	segmentBytes   int64
	// attachmentBytes counts all logged attachments, and unflushedAttachmentBytes those above a durable index.
	attachmentBytes, unflushedAttachmentBytes int64
	summaryBytes                              int64
}

// findOlderThan returns the last index of r's log that must go for the usage to fall to limit, or the base index.
func (u logUsage) findOlderThan(r *replica, limit, attachmentBytes int64) uint64 {
	index := r.log.base.index
	if segmentCount := uint32(max(limit/u.segmentBytes, 1)); u.currentSegment > segmentCount {
		index += uint64(r.log.countEntriesBelow(u.currentSegment - segmentCount + 1))
	}
	if count := len(r.log.attachments); count > 0 && attachmentBytes > attachmentFactor*limit {
		index = max(index, r.log.attachments[count/2].index)
	}
	return index
}

func (l *loop) measureLogUsage() logUsage {
	usage := logUsage{currentSegment: l.host.wal.CurrentSegment(), segmentBytes: int64(l.host.options.SegmentBytes)}
	for _, r := range l.replicas {
		_, summaryBytes := r.group.summaries.getExtent()
		if usage.summaryBytes += summaryBytes; len(r.log.attachments) == 0 {
			continue
		}
		durable := r.group.machine.DurableIndex()
		for _, logged := range r.log.attachments {
			usage.attachmentBytes += int64(logged.size)
			if logged.index > durable {
				usage.unflushedAttachmentBytes += int64(logged.size)
			}
		}
	}
	return usage
}

// compactLogs removes entries, and then releases the segments in which no entry is left.
func (l *loop) compactLogs() {
	usage := l.measureLogUsage()
	limit, leaderCount := usage.currentSegment, 0
	for _, r := range l.replicas {
		r.compactLog(usage)
		if len(r.log.locations) > 0 {
			limit = min(limit, r.log.locations[0].position.Segment())
		}
		if r.state == raft.StateLeader {
			leaderCount++
		}
	}
	l.host.metrics.leaders.Set(float64(leaderCount))
	l.host.metrics.logBytes.Set(float64(int64(usage.currentSegment-limit+1)*usage.segmentBytes + usage.attachmentBytes))
	if limit <= l.releasedBelow {
		return
	}
	for _, r := range l.replicas {
		if r.log.baseSegment < limit {
			r.writeRecord(record{kind: recordCompact, base: r.log.base, baseMembership: r.log.baseMembership})
		}
	}
	for group, stored := range l.tombstones {
		if stored.segment < limit {
			l.writeTombstone(group, stored.kind, stored.isMember)
		}
	}
	l.releasedBelow = limit
	l.host.wal.Release(limit)
}

func (r *replica) compactLog(usage logUsage) {
	options := &r.host.options
	durable := min(r.group.machine.DurableIndex(), r.acknowledgedIndex)
	isFlushDue := usage.findOlderThan(r, options.FlushLogBytes, usage.unflushedAttachmentBytes) > durable
	if isFlushDue && durable < r.acknowledgedIndex && r.loop.tick >= r.flushRequestTick {
		r.flushRequestTick = r.loop.tick + flushRequestTicks
		r.group.machine.RequestFlush()
	}
	r.trimSummaries(usage.summaryBytes > options.RetainLogBytes)
	overRetention := usage.findOlderThan(r, options.RetainLogBytes, usage.attachmentBytes)
	overCatchUp := usage.findOlderThan(r, catchUpFactor*options.RetainLogBytes, usage.attachmentBytes)
	if target := r.chooseCompactionIndex(durable, overRetention, overCatchUp); target > r.log.base.index {
		base := entryID{term: r.log.getLocation(target).term, index: target}
		r.writeRecord(record{kind: recordCompact, base: base, baseMembership: r.log.getMembership(target)})
	}
	isPinned := overRetention > r.log.base.index && !r.group.summaries.isWriting.Load()
	if isPinned && len(r.log.attachments) == 0 && r.lastSyncSequence <= r.loop.syncedSequence {
		r.relocateLog()
	}
	overFull := usage.findOlderThan(r, fullFactor*options.RetainLogBytes, usage.unflushedAttachmentBytes)
	r.group.isLogFull.Store(overFull > max(durable, r.log.base.index) && durable < r.log.commit)
}

// chooseCompactionIndex returns the last entry to remove. The other arguments are the last entries beyond each limit.
func (r *replica) chooseCompactionIndex(durable, overRetention, overCatchUp uint64) uint64 {
	if r.log.isRestoring {
		return min(r.acknowledgedIndex, r.retainIndex, max(durable, min(overCatchUp, r.group.roundIndex.Load())))
	}
	liveRetainIndex := uint64(math.MaxUint64)
	if r.state == raft.StateLeader {
		liveRetainIndex = r.leadership.liveRetainIndex
	}
	target := min(durable, max(r.retainIndex, min(overRetention, liveRetainIndex), overCatchUp))
	return r.limitToSummarized(target, min(target, overCatchUp))
}

// relocateLog rewrites a small log that cannot be compacted, such as that of a group without a leader.
func (r *replica) relocateLog() {
	byteCount := 0
	for _, location := range r.log.locations {
		if byteCount += int(location.size) + 1024; byteCount > maxRelocationBytes {
			return
		}
	}
	entries := r.readEntries(r.log.firstIndex, r.log.getLastIndex()+1, math.MaxUint64)
	r.writeRecord(record{kind: recordReset, base: r.log.base, baseMembership: r.log.baseMembership, entries: entries})
	// The entries must stay cached until their new positions are readable.
	r.relocationSequence = r.lastSyncSequence
}

func (l *loop) writeTombstone(group uint32, kind recordKind, isMember bool) {
	c := record{kind: kind, group: group}
	if isMember {
		c.term = bootstrapID.term
	}
	l.host.wal.Append(func(w *wire.Writer, origin wal.Position) {
		c.encode(w, nil)
		l.tombstones[group] = tombstone{kind: kind, segment: origin.Segment(), isMember: isMember}
	})
	l.getSyncBatch()
}
