// Package stream tails one change log and fans it out to independent sinks (R3, R6, R7, R8).
//
// A tail copies each record into the queue of every sink that holds its shard. Each sink has a goroutine that drains
// its queue in coalesced batches. Queues spill to a spool file when memory is short, and stop growing when that is
// full too. A sink whose queue ends before the head is refilled from the log, or joins at the head if the log was truncated.
// A batch for a change.AtomicSink ends at a commit, and a larger transaction is streamed into one commit (R20).
package stream

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/split/recovery"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	defaultMemoryBytes = 62 << 20
	maxBlockBytes      = 64 << 10
	maxBatchBytes      = 2 << 20
	retainInterval     = time.Second
)

// Options configures a Reader.
type Options struct {
	Topology *change.Topology
	// Log is the log to read.
	Log change.LogID
	// Term is the reader's lease term. Sinks reject a reader with a lower term than one they have seen.
	Term uint64
	// SpoolDirectory holds the spool, an unlinked file that exists only while a sink lags. Readers may share it.
	SpoolDirectory string
	// MemoryBytes bounds the queued records in memory. Batches in flight take at most as much again. Zero means 62 MiB.
	MemoryBytes int64
	// SpoolBytes bounds the spool. Zero disables it.
	SpoolBytes int64
	// IsPaused reports whether the operator has paused a sink. It is called before every batch. Nil means never.
	IsPaused func(targetName string) bool
	Version  *clusterversion.Gate
	Logger   *slog.Logger
	// SaveLostWrites, unless nil, must succeed before a sink rejoins a log that has lost commits.
	SaveLostWrites func(context.Context, *LostWrites) error
	// StateCache may be shared by the readers of one cluster. Nil gives the reader its own.
	StateCache *StateCache
	// Metrics has the reader's collector while Run runs. Readers of different logs may share it.
	Metrics prometheus.Registerer
	// DisableOriginFilter forwards changes that originated in another store. It gains nothing and exists so that tests
	// can show that a loop ends at the first sink, which rejects the echo and logs nothing (R6). See journal/stream-reader.md.
	DisableOriginFilter bool
}

// Reader feeds the sinks of one log.
type Reader struct {
	options    Options
	logger     *slog.Logger
	store      change.Store
	spool      *spool
	blockBytes int
	// minBatchBytes is the batch size that every follower may use, whatever the others have in flight.
	minBatchBytes int64

	followers        []*follower
	followersByShard map[int][]*follower
	goroutines       sync.WaitGroup
	cursorAdvanced   wait.Signal
	// detachedChanged tells the refill loop that the set of detached followers has changed.
	detachedChanged wait.Signal

	// mutex guards the fields below and the shared fields of each follower. It is never held during I/O.
	mutex sync.Mutex
	// head is the highest position that the log is known to have.
	head uint64
	// reserved is the highest position that reservePosition has reserved.
	reserved uint64
	// initialHead is the last position that may be older than the reader, once hasHead is set.
	initialHead   uint64
	hasHead       bool
	arrivals      timeline
	liveness      logLiveness
	memoryBytes   int64
	inFlightBytes int64
	// spillDone is closed when the running spill ends. It is nil if none is running.
	spillDone    wait.Signal
	spoolError   string
	spillRetryAt time.Time
	lastError    string
	// failedAt is when lastError stopped being empty.
	failedAt    time.Time
	tailedCount uint64
	// reviewRefillPass cancels the refill pass, which has read through refillPosition, if it should start elsewhere.
	reviewRefillPass func()
	refillPosition   uint64
}

// NewReader returns a reader that does nothing until Run.
func NewReader(options Options) *Reader {
	options.MemoryBytes = cmp.Or(options.MemoryBytes, defaultMemoryBytes)
	options.StateCache = cmp.Or(options.StateCache, &StateCache{})
	reader := &Reader{
		options:          options,
		logger:           cmp.Or(options.Logger, slog.New(slog.DiscardHandler)).With("log", options.Log.String()),
		store:            options.Topology.GetStore(options.Log),
		followersByShard: map[int][]*follower{},
		liveness:         newLogLiveness(time.Now()),
		cursorAdvanced:   wait.NewSignal(),
		detachedChanged:  wait.NewSignal(),
	}
	for _, target := range options.Topology.ListFollowers(options.Log) {
		if options.Log != change.TotalLog {
			target.Shards = []int{int(options.Log)}
		}
		follower := &follower{reader: reader, target: target, wakeup: wait.NewSignal(), epochs: map[int]uint32{}}
		follower.atomicSink, _ = target.Sink.(change.AtomicSink)
		follower.stagger = computeStagger(target, len(options.Topology.Shards))
		reader.followers = append(reader.followers, follower)
		for _, shard := range target.Shards {
			reader.followersByShard[shard] = append(reader.followersByShard[shard], follower)
		}
	}
	bytesPerFollower := int(options.MemoryBytes) / max(len(reader.followers), 1)
	reader.minBatchBytes = max(int64(bytesPerFollower)/2, 1)
	reader.blockBytes = min(max(bytesPerFollower/4, 1), maxBlockBytes)
	reader.spool = &spool{directory: options.SpoolDirectory, slotBytes: reader.blockBytes, slotLimit: int(options.SpoolBytes / int64(reader.blockBytes))}
	return reader
}

// Run feeds the sinks, retrying every failure, until ctx ends or a sink reports a higher term. It returns
// the cause of ctx or the Superseded error, after all its goroutines have ended. Call it once.
func (r *Reader) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer r.registerMetrics()()

	r.startProbes(ctx)
	// The hold precedes every Join (R3). It stays at 0 until the cursor of every sink is known.
	r.retry(ctx, "hold the log", func(ctx context.Context) error { return r.store.Retain(ctx, 0) })
	r.refreshHead(ctx)
	for _, follower := range r.followers {
		r.goroutines.Go(func() { cancel(follower.run(ctx)) })
	}
	r.goroutines.Go(func() { r.retainLowestCursor(ctx) })
	if _, isExclusive := r.store.(change.ExclusiveLog); isExclusive {
		r.tailExclusively(ctx)
	} else {
		r.goroutines.Go(func() { r.refillDetachedFollowers(ctx) })
		r.tailHead(ctx)
	}
	r.goroutines.Wait()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, follower := range r.followers {
		follower.discardQueue()
	}
	return context.Cause(ctx)
}

// retry repeats a call to the log's store until it succeeds or ctx ends.
func (r *Reader) retry(ctx context.Context, operation string, call func(context.Context) error) {
	for backoff := newBackoff(); ctx.Err() == nil; backoff.Sleep(ctx) {
		err := backoff.callWithTimeout(ctx, call)
		r.reportError(ctx, &r.lastError, operation, err)
		if err == nil {
			return
		}
	}
}

// reportError stores err, which may be nil, in lastError, and logs it unless it repeats the previous one.
func (r *Reader) reportError(ctx context.Context, lastError *string, operation string, err error) {
	if ctx.Err() != nil {
		return
	}
	message := ""
	if err != nil {
		message = operation + ": " + err.Error()
	}
	r.mutex.Lock()
	isNew := message != *lastError
	if r.lastError == "" {
		r.failedAt = time.Now()
	}
	*lastError = message
	r.mutex.Unlock()
	if isNew && err != nil {
		r.logger.Warn("stream operation failed and will be retried", "operation", operation, "error", err)
	}
}

// refreshHead moves head to the end of the log. Followers whose queues end earlier become detached.
func (r *Reader) refreshHead(ctx context.Context) {
	r.retry(ctx, "read the log's head", r.readHead)
}

// readHead is one attempt of refreshHead.
func (r *Reader) readHead(ctx context.Context) error {
	r.mutex.Lock()
	knownHead := r.head
	r.mutex.Unlock()
	state, err := recovery.ReadStateAbove(ctx, r.store, knownHead)
	if err == nil {
		r.mutex.Lock()
		r.discardLostQueues(state.HasLost)
		r.advanceHead(state.Head)
		if !r.hasHead {
			r.initialHead, r.hasHead = r.head, true
		}
		r.mutex.Unlock()
		r.detachedChanged.Notify()
	}
	return err
}

// reservePosition calls ReserveCursor of a change.DecodedLog. sinkCursor may be nil.
func (r *Reader) reservePosition(ctx context.Context, position uint64, sinkCursor *change.Cursor) error {
	log, isDecoded := r.store.(change.DecodedLog)
	if !isDecoded {
		return nil
	}
	r.mutex.Lock()
	issued := []change.Cursor{{Position: r.reserved, ReaderTerm: r.options.Term}}
	r.mutex.Unlock()
	if sinkCursor != nil {
		issued = append(issued, *sinkCursor)
	}
	if err := log.ReserveCursor(ctx, change.Cursor{Position: position, ReaderTerm: r.options.Term}, issued); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reserved = max(r.reserved, position)
	return nil
}

func (r *Reader) advanceHead(position uint64) {
	if position <= r.head {
		return
	}
	now := time.Now()
	age, isInherited := r.measureUnreadAge(now)
	if isInherited {
		r.initialHead = position
	}
	r.head = position
	r.arrivals.add(position, now.Add(-age))
}

func (r *Reader) retainLowestCursor(ctx context.Context) {
	for retained := uint64(0); r.cursorAdvanced.Wait(ctx) && wait.Sleep(ctx, retainInterval); {
		r.mutex.Lock()
		lowest := r.head
		for _, follower := range r.followers {
			lowest = min(lowest, follower.cursor)
		}
		r.arrivals.dropThrough(lowest)
		r.mutex.Unlock()
		if lowest != retained {
			r.retry(ctx, "hold the log", func(ctx context.Context) error { return r.store.Retain(ctx, lowest) })
			retained = lowest
		}
	}
}
