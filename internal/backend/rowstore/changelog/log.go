// Package changelog stores one replica's change log: the recent records in memory, and all of them in segment files.
// The log is not a write-ahead log. Its owner calls Sync before it makes a head position durable,
// and passes that position to Open, which discards whatever follows it.
package changelog

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

const (
	// blockBytes is the size at which a block is sealed, compressed and written.
	blockBytes = 128 << 10
	// Append writes blocks itself at a backlog of twice Options.MemoryBytes, or minBacklogBytes if that is more.
	// That bounds memory on a slow disk.
	minBacklogBytes = 8 * blockBytes
)

// Options configures a Log.
type Options struct {
	FS        vfs.FS
	Directory string
	// Retention is the age at which Truncate deletes records that are not held.
	Retention time.Duration
	// ByteLimit is the size on disk above which the oldest records are deleted, unless they are held and Budget has room.
	ByteLimit int64
	// Budget defaults to ByteLimit bytes for this log alone.
	Budget *Budget
	// MemoryBytes is about how much of the written records stays in memory.
	MemoryBytes int
	// OnError receives the error of a background write. Every later Sync returns it too.
	OnError func(error)
}

// block is the encoding of consecutive records.
type block struct {
	// after is the position of the first record, less 1.
	after uint64
	data  []byte
	// ends has the offset in data of the end of each record.
	ends []uint32
}

func (b *block) getLastPosition() uint64 { return b.after + uint64(len(b.ends)) }

// getMemoryBytes returns about the memory of a sealed block, which is far above blockBytes if its last record is wide.
func (b *block) getMemoryBytes() int { return max(len(b.data), blockBytes) }

// getPreviousPosition returns the last position of the block before. That is below after if b starts with a jump.
func (b *block) getPreviousPosition() uint64 {
	var first change.Record
	first.Decode(wire.NewReader(b.data))
	return first.GetPreviousPosition()
}

// Log is a sequence of records whose positions are dense, except before a change.RecordJump.
// One goroutine at a time calls Append and Publish.
// The other methods are safe for concurrent use.
type Log struct {
	options Options

	mutex sync.Mutex
	// start and head delimit the readable records: (start, head].
	start, head uint64
	// hold is the argument of the last Truncate. The records after it are held.
	hold uint64
	// blocks is the records in memory. The last block is open, and the first writtenCount are in segments.
	blocks       []*block
	writtenCount int
	spare        *block
	// writtenBytes and unwrittenBytes are the memory of the sealed blocks.
	writtenBytes, unwrittenBytes int
	// openedAt is when the open block got its first record.
	openedAt  time.Time
	isWriting bool
	segments  []segment
	// published, unless nil, is closed by the next Publish.
	published chan struct{}

	// fileMutex serializes file operations. It is locked before mutex.
	fileMutex sync.Mutex
	writer    segmentWriter
}

// Open opens or creates the log, whose last record has position head.
func Open(options Options, head uint64) (*Log, error) {
	segments, err := loadSegments(options, head)
	if err != nil {
		return nil, err
	}
	if options.Budget == nil {
		options.Budget = NewBudget(options.ByteLimit)
	}
	log := &Log{options: options, start: head, head: head, blocks: []*block{{after: head}}, segments: segments}
	if len(segments) > 0 {
		log.start = segments[0].after
	}
	options.Budget.addLog(log)
	return log, nil
}

// Append adds the record with the next position. Readers get it after Publish.
func (l *Log) Append(record *change.Record) {
	l.mutex.Lock()
	if record.Kind == change.RecordJump {
		l.sealBlock()
		l.blocks[len(l.blocks)-1].after = record.Position - 1
	}
	open := l.blocks[len(l.blocks)-1]
	if len(open.ends) == 0 {
		l.openedAt = time.Now()
	}
	out := wire.Writer{Buffer: open.data}
	record.Encode(&out)
	open.data, open.ends = out.Buffer, append(open.ends, wire.ToUint32(len(out.Buffer)))
	if len(open.data) >= blockBytes {
		l.sealBlock()
		if !l.isWriting {
			l.isWriting = true
			go l.writeInBackground()
		}
	}
	isBacklogged := l.unwrittenBytes > max(2*l.options.MemoryBytes, minBacklogBytes)
	l.mutex.Unlock()
	if isBacklogged {
		l.writeInBackground()
	}
}

// sealBlock starts a new open block, unless the current one is empty. The caller holds mutex.
func (l *Log) sealBlock() {
	open := l.blocks[len(l.blocks)-1]
	if len(open.ends) == 0 {
		return
	}
	l.unwrittenBytes += open.getMemoryBytes()
	next := l.spare
	if l.spare = nil; next == nil {
		next = &block{}
	}
	*next = block{after: open.getLastPosition(), data: next.data[:0], ends: next.ends[:0]}
	l.blocks = append(l.blocks, next)
}

// Publish makes the appended records readable.
func (l *Log) Publish() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.head = l.blocks[len(l.blocks)-1].getLastPosition()
	if l.published != nil {
		close(l.published)
		l.published = nil
	}
}

// Watch returns a channel that is closed when there may be a record after position, or nil if there is one now.
func (l *Log) Watch(position uint64) <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if position < l.head {
		return nil
	}
	if l.published == nil {
		l.published = make(chan struct{})
	}
	return l.published
}

// GetExtent returns the position after which the log has every record, and its size on disk.
func (l *Log) GetExtent() (start uint64, byteCount int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for i := range l.segments {
		byteCount += l.segments[i].byteCount
	}
	return l.start, byteCount
}

func (l *Log) writeInBackground() {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	if err := l.writeSealedBlocks(); err != nil {
		l.options.OnError(err)
	}
}

// writeSealedBlocks writes every sealed block to a segment. The caller holds fileMutex.
func (l *Log) writeSealedBlocks() error {
	for l.writer.err == nil {
		l.mutex.Lock()
		if l.writtenCount == len(l.blocks)-1 {
			l.isWriting = false
			l.mutex.Unlock()
			break
		}
		sealed := l.blocks[l.writtenCount]
		l.mutex.Unlock()

		if l.writer.err = l.writeBlock(sealed); l.writer.err != nil {
			break
		}

		l.mutex.Lock()
		l.unwrittenBytes -= sealed.getMemoryBytes()
		l.writtenBytes += sealed.getMemoryBytes()
		for l.writtenCount++; l.writtenBytes > l.options.MemoryBytes; l.writtenCount-- {
			l.writtenBytes -= l.blocks[0].getMemoryBytes()
			if cap(l.blocks[0].data) <= 2*blockBytes {
				l.spare = l.blocks[0]
			}
			l.blocks[0], l.blocks = nil, l.blocks[1:]
		}
		l.mutex.Unlock()
	}
	return l.writer.err
}

// Sync makes every appended record durable.
func (l *Log) Sync() error {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	if err := l.writeAllBlocks(); err != nil {
		return err
	}
	return l.writer.sync()
}

func (l *Log) writeAllBlocks() error {
	l.mutex.Lock()
	l.sealBlock()
	l.mutex.Unlock()
	return l.writeSealedBlocks()
}

// Close syncs the log and closes its file. Readers stay usable, and Sync then does nothing.
func (l *Log) Close() error {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	defer l.options.Budget.removeLog(l)
	_ = l.writeAllBlocks() // closeSegment returns the same error.
	return l.writer.closeSegment()
}
