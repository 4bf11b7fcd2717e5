package stream

import (
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// recordOverheadBytes bounds the encoding of a record's fields other than Key and Value, for usual positions.
const recordOverheadBytes = 64

// block is consecutive encoded records of one follower. They are copies, so a lagging follower keeps no page alive.
type block struct {
	// after is the position before the first record.
	after uint64
	// continuedTransaction, unless 0, has records before the block, and is the only transaction in it.
	continuedTransaction uint64
	// buffer is nil once the block is in the spool at extent.
	buffer *wire.Writer
	extent extent
	// isSpilling means that a spill is reading buffer, and isRemoved that the block left its queue in the meantime.
	isSpilling, isRemoved bool
}

var bufferPool = sync.Pool{New: func() any { return new(wire.Writer) }}

func recycleBuffer(buffer *wire.Writer) {
	if cap(buffer.Buffer) <= 2*maxBlockBytes {
		buffer.Buffer = buffer.Buffer[:0]
		bufferPool.Put(buffer)
	}
}

// queue holds all of a follower's records after its batch in flight, through position queuedThrough.
type queue struct {
	// spooled precedes buffered. Only the last buffered block grows.
	spooled, buffered           []*block
	spooledBytes, bufferedBytes int64
	queuedThrough               uint64
	// openTransaction, unless 0, is that of the last record, and may continue after queuedThrough.
	openTransaction uint64
	// pageTransaction is Record.Transaction of the last record from the page that is being dispatched, or 0.
	pageTransaction uint64
	// transactionBytes is the size of the last record's transaction so far.
	transactionBytes int
	// drainedAt is when the queue was last empty, or a batch was last taken from it.
	drainedAt time.Time
	// isConnected is false while the sink's cursor is unknown and the queue is empty.
	isConnected bool
	// isOverflowed stops the queue from growing until it has drained to resumeBytes.
	isOverflowed bool
	resumeBytes  int64
}

func (q *queue) continuesAt(page *change.Page) bool {
	return q.isConnected && !q.isOverflowed && page.After <= q.queuedThrough && q.queuedThrough < page.Through &&
		(!page.IsJump() || page.After == q.queuedThrough)
}

// The methods below need the reader's mutex.

func (f *follower) needsRefill() bool {
	return f.isConnected && !f.isOverflowed && f.queuedThrough < f.reader.head
}

func (f *follower) addBufferedBytes(byteCount int) {
	f.bufferedBytes += int64(byteCount)
	f.reader.memoryBytes += int64(byteCount)
}

func (f *follower) enqueue(record *change.Record) {
	if f.target.Log == change.NoLog && record.Kind == change.RecordReceipt &&
		(f.atomicSink == nil || !record.IsPartialUpdate()) {
		return
	}
	recordBytes := len(record.Key) + len(record.Value) + recordOverheadBytes
	transaction := f.getTransaction(record)
	var continuedTransaction uint64
	if transaction == f.openTransaction {
		continuedTransaction = transaction
	} else if transaction != 0 {
		// A batch ends between blocks. The size of the previous transaction predicts whether this one fits.
		recordBytes, f.transactionBytes = max(recordBytes, f.transactionBytes), 0
	}
	if !f.fitsLastBlock(recordBytes, continuedTransaction) {
		if f.getOldestBlock() == nil {
			f.drainedAt = time.Now()
		}
		f.buffered = append(f.buffered, &block{
			after: record.GetPreviousPosition(), continuedTransaction: continuedTransaction,
			buffer: bufferPool.Get().(*wire.Writer),
		})
	}
	buffer := f.buffered[len(f.buffered)-1].buffer
	previousLength := len(buffer.Buffer)
	encodeQueuedRecord(buffer, record, transaction)
	f.openTransaction, f.pageTransaction = transaction, record.Transaction
	f.transactionBytes += len(buffer.Buffer) - previousLength
	f.addBufferedBytes(len(buffer.Buffer) - previousLength)
	if record.IsHandoff() || f.bufferedBytes >= f.reader.computeBatchLimit() {
		f.raiseUrgency(urgencyImmediate)
	}
}

// getTransaction returns the transaction as part of which the sink has to apply record, or 0.
func (f *follower) getTransaction(record *change.Record) uint64 {
	switch {
	case f.atomicSink == nil:
		return 0
	case record.Kind == change.RecordJump:
		return f.openTransaction // A log's positions can jump between two records of a transaction.
	case f.openTransaction != 0 && (f.pageTransaction == 0 || f.pageTransaction == record.Transaction):
		// A replay can merge other transactions than the previous tail did, and so give the open one another id.
		return f.openTransaction
	default:
		return record.Transaction
	}
}

func (f *follower) fitsLastBlock(byteCount int, continuedTransaction uint64) bool {
	if len(f.buffered) == 0 {
		return false
	}
	last := f.buffered[len(f.buffered)-1]
	return !last.isSpilling && len(last.buffer.Buffer)+byteCount <= f.reader.blockBytes &&
		(last.continuedTransaction == 0 || last.continuedTransaction == continuedTransaction)
}

func encodeQueuedRecord(out *wire.Writer, record *change.Record, transaction uint64) {
	if record.IsReference() { // Encode has no form for its shard, because no other process may get such a record.
		unsharded := *record
		unsharded.Shard = 0
		unsharded.Encode(out)
	} else {
		record.Encode(out)
	}
	out.Bool(record.IsReference())
	out.Uvarint(transaction)
	out.Int(len(record.KeptColumns))
	for _, index := range record.KeptColumns {
		out.Int(index)
	}
}

func decodeQueuedRecord(in *wire.Reader, record *change.Record) {
	if record.Decode(in); in.Bool() {
		record.Shard = change.ReferenceShard
	}
	record.Transaction = in.Uvarint()
	for range in.Count(1) {
		record.KeptColumns = append(record.KeptColumns, int(in.Uvarint()))
	}
}

// removeOldestBlock returns nil if the queue is empty. The caller must pass the block to freeBlock.
func (f *follower) removeOldestBlock() *block {
	var oldest *block
	switch {
	case len(f.spooled) > 0:
		oldest, f.spooled[0], f.spooled = f.spooled[0], nil, f.spooled[1:]
		f.spooledBytes -= int64(oldest.extent.length)
	case len(f.buffered) > 0:
		oldest, f.buffered[0], f.buffered = f.buffered[0], nil, f.buffered[1:]
		f.addBufferedBytes(-len(oldest.buffer.Buffer))
		oldest.isRemoved = true
	}
	return oldest
}

// computeBatchLimit divides half of MemoryBytes equally and lends the other half to whoever needs it,
// so that one hot shard among a thousand still gets large batches.
func (r *Reader) computeBatchLimit() int64 {
	return min(max((r.options.MemoryBytes/2-r.inFlightBytes)/8, r.minBatchBytes), maxBatchBytes)
}

// getOldestBlock returns nil if the queue is empty.
func (q *queue) getOldestBlock() *block {
	switch {
	case len(q.spooled) > 0:
		return q.spooled[0]
	case len(q.buffered) > 0:
		return q.buffered[0]
	default:
		return nil
	}
}

// takeBlocks moves the blocks of the next batch from the queue to f.blocks, only those of onlyTransaction unless that
// is 0. It returns the batch's last position, and the transaction that continues after it, or 0.
// A batch grows by up to a half to reach the end of a transaction.
func (f *follower) takeBlocks(onlyTransaction uint64) (through, openTransaction uint64) {
	limit, queuedBytes := f.reader.computeBatchLimit(), f.spooledBytes+f.bufferedBytes
	var byteCount int64
	next := f.getOldestBlock()
	for next != nil && (onlyTransaction == 0 || next.continuedTransaction == onlyTransaction) &&
		(byteCount < limit || next.continuedTransaction != 0 && byteCount < limit+limit/2) {
		f.blocks = append(f.blocks, f.removeOldestBlock())
		next, byteCount = f.getOldestBlock(), queuedBytes-f.spooledBytes-f.bufferedBytes
	}
	f.drainedAt = time.Now()
	f.takenBytes += byteCount
	f.reader.inFlightBytes += byteCount
	if next == nil {
		f.urgency = urgencyNone
		return f.queuedThrough, f.openTransaction
	}
	f.urgency = urgencyImmediate
	return next.after, next.continuedTransaction
}

// freeTakenBlocks reverses takeBlocks once the sink no longer needs their records.
func (f *follower) freeTakenBlocks() {
	for _, taken := range f.blocks {
		f.reader.freeBlock(taken)
	}
	clear(f.blocks)
	f.reader.inFlightBytes -= f.takenBytes
	f.blocks, f.takenBytes = f.blocks[:0], 0
}

// freeBlock recycles the memory and the spool slots of a block that has left its queue.
func (r *Reader) freeBlock(removed *block) {
	r.spool.free(removed.extent)
	if removed.buffer != nil && !removed.isSpilling {
		recycleBuffer(removed.buffer)
	}
}

// discardQueue empties the queue and disconnects the follower.
func (f *follower) discardQueue() {
	for oldest := f.removeOldestBlock(); oldest != nil; oldest = f.removeOldestBlock() {
		f.reader.freeBlock(oldest)
	}
	f.queue, f.urgency = queue{}, urgencyNone
	if f.interrupt != nil {
		f.interrupt(errQueueLost)
	}
}

// overflow stops the queue from growing, and drops the newer half of its buffered blocks, which the log has too.
// It keeps the oldest one, so that a record that is larger than the memory limit still gets through.
func (f *follower) overflow() {
	for keptBytes := f.bufferedBytes / 2; f.bufferedBytes > keptBytes && len(f.buffered) > 1; {
		last := len(f.buffered) - 1
		newest := f.buffered[last]
		f.buffered[last], f.buffered = nil, f.buffered[:last]
		f.addBufferedBytes(-len(newest.buffer.Buffer))
		f.queuedThrough, f.openTransaction, newest.isRemoved = newest.after, newest.continuedTransaction, true
		f.reader.freeBlock(newest)
	}
	if !f.isOverflowed {
		f.overflowCount++
	}
	f.isOverflowed, f.resumeBytes = true, (f.spooledBytes+f.bufferedBytes)/2
	f.raiseUrgency(urgencyImmediate)
}

// resumeIfDrained lets an overflowed queue grow again, from the log.
func (f *follower) resumeIfDrained() {
	if f.isOverflowed && f.spooledBytes+f.bufferedBytes <= f.resumeBytes {
		f.isOverflowed = false
		f.reader.reportDetachment()
	}
}

// discardLostQueues disconnects each follower whose queue ends in commits that the log has lost (R13).
func (r *Reader) discardLostQueues(isLost func(position uint64) bool) {
	for _, follower := range r.followers {
		if follower.isConnected && isLost(follower.queuedThrough) {
			follower.discardQueue()
		}
	}
}
