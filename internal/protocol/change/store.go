package change

import (
	"context"
	"time"
)

// Sink is a copy of some shards that follows their owners' logs. Implementations are safe for concurrent use.
// Every method is idempotent, and one that returns nil has made its effect durable and visible.
// A method may block while the store is unreachable, until its context ends.
type Sink interface {
	// GetState returns a State that is at least as new as the call. The caller must not modify it.
	GetState(ctx context.Context) (*State, error)
	// WaitState is GetState once State.HasPassed(targets) holds.
	WaitState(ctx context.Context, targets []ShardVersion) (*State, error)
	// GetStatistics returns estimates for display and pacing.
	GetStatistics(ctx context.Context) (Statistics, error)

	// Join commits State.ApplyJoin.
	Join(ctx context.Context, join *Join) (BatchResult, error)
	// Apply commits State.ApplyBatch and the accepted records. Records carry whole rows; an index projects them.
	// It neither modifies nor retains the batch.
	Apply(ctx context.Context, batch *Batch) (BatchResult, error)
	// NewChunkWriter starts a chunk in the sink's own bulk format.
	NewChunkWriter() ChunkWriter
	// Repair waits until the sink has passed the patch's snapshots, and commits State.ApplyPatch and its rows.
	Repair(ctx context.Context, patch *Patch) error
	// Reset commits State.ApplyReset.
	Reset(ctx context.Context, reset *Reset) error

	// ListReplicas returns every replica of the store.
	ListReplicas() []Replica
}

// AtomicSink is a Sink that shows its part of a source transaction in one commit (R20).
// Its Apply gets only whole transactions.
type AtomicSink interface {
	Sink
	// ApplyParts is Apply for one transaction that does not fit in a batch. part is its first batch, and readNextPart
	// overwrites that with the next, until part.IsPartial is false. readNextPart returns within a fraction of a second,
	// if need be with no records. After an error, or with a cursor below part.Through, no part has been applied.
	ApplyParts(ctx context.Context, part *Batch, readNextPart func() error) (BatchResult, error)
}

// PacedSink is a Sink whose batches can have a high fixed cost.
type PacedSink interface {
	// GetBatchDelay returns what a reader adds to its usual interval between batches, and the highest such delay.
	GetBatchDelay() (current, limit time.Duration)
}

// GetBatchDelay is that method of a PacedSink, and returns zeros for any other sink.
func GetBatchDelay(sink Sink) (current, limit time.Duration) {
	if paced, isPaced := sink.(PacedSink); isPaced {
		return paced.GetBatchDelay()
	}
	return 0, 0
}

// PolledSink is a Sink for which the end of its own log is costly to find.
type PolledSink interface {
	// PollState is GetState with a Head that may be old, and with any fence that has expired but is not yet aborted.
	PollState(ctx context.Context) (*State, error)
}

// PollState returns the state of sink to a caller that asks often, and needs only its cursors, epochs and ranges.
func PollState(ctx context.Context, sink Sink) (*State, error) {
	if polled, isPolled := sink.(PolledSink); isPolled {
		return polled.PollState(ctx)
	}
	return sink.GetState(ctx)
}

// ChunkWriter builds one chunk for one sink. It is not safe for concurrent use.
type ChunkWriter interface {
	// Add appends a live row, in key order. It does not retain the row.
	Add(row *Row) error
	// Commit waits until the sink has passed the chunk's snapshots, and commits State.ApplyChunk and the rows.
	// It can be called again after an error.
	Commit(ctx context.Context, chunk *Chunk) error
	// Close frees the writer.
	Close()
}

// MeasuredChunkWriter is a ChunkWriter whose chunk can be much larger than its rows, or has a limit.
type MeasuredChunkWriter interface {
	ChunkWriter
	// MeasureChunk returns about the memory of the chunk so far. If isFull, Commit could refuse it after another row.
	MeasureChunk() (byteCount int, isFull bool)
}

// Replica reads back what one replica of a store holds.
type Replica interface {
	// Name identifies the replica within its store.
	Name() string
	// Compare waits for comparison.After, and runs a Differ over the replica's own storage.
	Compare(ctx context.Context, comparison *Comparison, emit func([]Fingerprint) error) (ComparisonResult, error)
}

// RaftReplica is a Replica of a store in which one replica takes the writes.
type RaftReplica interface {
	Replica
	// IsLeader reports whether the replica was the leader when last seen. It only guides the choice of a replica to read.
	IsLeader() bool
}

// InspectableReplica is a Replica that can recognize some damage without another replica.
type InspectableReplica interface {
	Replica
	// HasMalformedRow reports whether the replica stores something in keys that no write can have produced.
	// Compare must not be called for such a range.
	HasMalformedRow(ctx context.Context, keys KeyRange) (bool, error)
}

// ServerHashedReplica is a Replica whose rows are converted when they are read.
type ServerHashedReplica interface {
	Replica
	// CompareStored is Compare with hashes that also cover what the database server computes from the stored rows.
	// They are comparable only among the tables of one split.
	CompareStored(ctx context.Context, comparison *Comparison, emit func([]Fingerprint) error) (ComparisonResult, error)
}

// Log is a store's change log.
type Log interface {
	// Tail calls receive with consecutive pages after the given position, until it or ctx returns an error.
	// It may collect records for some milliseconds, but not while a shard is fenced. receive may retain the page.
	// An empty page says that the log is readable. Tail returns Truncated if the log no longer has the next record.
	Tail(ctx context.Context, after uint64, receive func(Page) error) error
	// Retain asks the log to keep the records after position, up to its byte limit. The last call stands.
	// A reader starts with position 0, which holds whatever the log has, and every record after the call.
	Retain(ctx context.Context, position uint64) error
	// ReleaseLog ends the hold of Retain.
	ReleaseLog(ctx context.Context) error
}

// ExclusiveLog is a Log that serves one Tail at a time, such as a replication slot. For other logs,
// a reader opens a second Tail while a sink needs records that the first has already passed.
type ExclusiveLog interface {
	Log
	// HasExclusiveTail is a marker, and does nothing.
	HasExclusiveTail()
}

// DecodedLog is a Log whose changes get their positions only when Tail reads them, so that no head reveals a backlog.
type DecodedLog interface {
	// GetTailLag returns the age of the oldest change that Tail may have yet to deliver. It grows while no Tail runs,
	// and is the highest Duration until one has caught up. It performs no I/O.
	GetTailLag() time.Duration
	// CheckCursor takes a sink's cursor, and a Head that was read after it. If the log does not have that position,
	// now or when a Tail reaches it, every sink has to rejoin.
	CheckCursor(ctx context.Context, position, head uint64) error
	// ReserveCursor precedes each page or Join that can move a sink's cursor, up to next. issued has cursors that were
	// reserved before. If the log has lost one of them, it returns an error, and every sink has to rejoin.
	ReserveCursor(ctx context.Context, next Cursor, issued []Cursor) error
}

// FlushableLog is a Log whose Tail collects records for some time, and can be made to deliver them at once.
type FlushableLog interface {
	// FlushTail returns once the running Tail has delivered every change that was committed before commitTime.
	// A sink whose cursor is at least position has them all.
	FlushTail(ctx context.Context, commitTime time.Time) (position uint64, err error)
}

// Source reads the rows of shards that the store owns, and returns WrongOwner for others.
// Each read is from one snapshot that is at least as new as the call. Callbacks must not retain their arguments.
// Once the log is retained, a read may wait for its Tail to run (R3).
type Source interface {
	// SplitRanges returns consecutive ranges that cover every key, each with about targetBytes of uncompressed rows.
	// It works whoever owns the shards.
	SplitRanges(ctx context.Context, targetBytes int) ([]KeyRange, error)
	// Scan passes live rows to receive in key order. If it fails, the rows already passed must be discarded.
	Scan(ctx context.Context, scan *Scan, receive func([]Row) error) (ScanResult, error)
	// ReadRows returns a Patch with the current state of keys, which are sorted.
	// It may return TooLarge for several keys, but not for one.
	ReadRows(ctx context.Context, keys [][]byte) (*Patch, error)
	// ScanReceipts passes the receipts of shards to receive, in one or more pages of which the last has IsLast.
	ScanReceipts(ctx context.Context, shards []int, receive func(*ReceiptPage) error) error
	// HasRowVersions reports whether scanned rows carry the versions of their log records.
	// If not, they carry a version no higher than Snapshot.High, and only their contents can be compared.
	HasRowVersions() bool
}

// Store can be a write side: the total table or a shard.
type Store interface {
	Sink
	Log
	Source
	// AddReceipts waits until the store has passed the page's snapshots, and commits State.ApplyReceipts and the receipts.
	AddReceipts(ctx context.Context, page *ReceiptPage) error
	// Handoff commits State.ApplyHandoff for each step, and returns each shard's Ownership afterwards.
	// The store aborts a fence by itself after FenceTimeout.
	Handoff(ctx context.Context, steps []Handoff) ([]Ownership, error)
	// DeliverRelease commits State.ApplyRelease for each shard.
	DeliverRelease(ctx context.Context, released []Ownership) error
}

// Statistics is a store's estimates of its size and load. A field that does not apply is zero.
type Statistics struct {
	RowCount       int64 `json:"row_count"`
	RowBytes       int64 `json:"row_bytes"`
	DiskBytes      int64 `json:"disk_bytes"`
	FreeDiskBytes  int64 `json:"free_disk_bytes"`
	TombstoneCount int64 `json:"tombstone_count"`
	ReceiptCount   int64 `json:"receipt_count"`
	// IsRowCountExact means that RowCount is not an estimate.
	IsRowCountExact bool `json:"row_count_exact,omitempty"`
	// HeldRowCount is the number of rows that a ConstrainedSink holds back, and HeldRows its ListHeldRows.
	HeldRowCount int64     `json:"held_row_count,omitempty"`
	HeldRows     []HeldRow `json:"held_rows,omitempty"`
	// Problem completes a sentence about the store, if it works but needs the operator.
	Problem string `json:"problem,omitempty"`
	// LogStart is the position after which the log has every record.
	LogStart     uint64        `json:"log_start"`
	LogBytes     int64         `json:"log_bytes"`
	LogByteLimit int64         `json:"log_byte_limit"`
	LogRetention time.Duration `json:"log_retention"`
	// The remaining fields describe the application's writes in about the last second.
	WritesPerSecond   float64       `json:"writes_per_second"`
	LogBytesPerSecond float64       `json:"log_bytes_per_second"`
	WriteLatencyP99   time.Duration `json:"write_latency_p99"`
	HotShardKeys      []HotShardKey `json:"hot_shard_keys,omitempty"`
}

// HotShardKey is a shard key value, as text, with its share of the recent writes.
type HotShardKey struct {
	Value string  `json:"value"`
	Share float64 `json:"share"`
}

// SlowSink is a Sink that detects an unreachable server by itself, and for which a repeated Apply is as much work again.
type SlowSink interface {
	Sink
	// GetApplyTimeout returns the least time for which to wait for Apply.
	GetApplyTimeout() time.Duration
}
