// Package backfill copies the existing rows to every sink that lacks them, beside the stream.
// The Coordinator handles no rows and keeps nothing durable: it derives all work from the sinks' change.State.
// RunTask transfers one key range on any node.
package backfill

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// CopyName is the name with which Options.IsPaused is asked about the copy as a whole.
const CopyName = "copy"

const (
	defaultRangeBytes = 64 << 20
	// maxOccupiedWorkers limits how finely a small table is split. Every range costs a synced file on each replica of each sink.
	maxOccupiedWorkers = 2
	maxRangeRowCount   = 384 << 10
	// The sinks' states are polled at idleInterval while all are complete, and otherwise at busyInterval or
	// while they are joining at joinInterval.
	idleInterval = time.Second
	busyInterval = 500 * time.Millisecond
	joinInterval = 25 * time.Millisecond
	// joinTimeout is how long a pass waits for the sinks that are not ready, so that one scan can feed all.
	joinTimeout = 2 * time.Second
)

// Options configures a Coordinator. Only Topology is required.
type Options struct {
	Topology *change.Topology
	// Execute runs RunTask on some node, and may fail at any point. Nil runs it in this process.
	Execute func(ctx context.Context, task Task) (Result, error)
	// OnCopied gets each range that a task has made durable in every sink. The next task waits for its return.
	OnCopied func(ctx context.Context, keyRange change.KeyRange)
	// GetParallelism bounds the concurrent tasks. A task uses one core and up to twice RangeBytes of memory.
	GetParallelism func() int
	// IsPaused is called with CopyName and with each Target.Name.
	IsPaused func(name string) bool
	// GetRowLimit returns the most rows to read per second, or 0 for no limit.
	GetRowLimit func() int
	// GetLag returns the largest lag of the sinks that are not paused.
	GetLag func() time.Duration
	// RangeBytes is the largest size of a range's rows. The default is 64 MiB.
	RangeBytes int
	Logger     *slog.Logger
}

// Coordinator keeps every sink of a topology complete.
type Coordinator struct {
	options  Options
	pacer    *rangejob.Pacer
	throttle throttle
	sinks    *sinkTable
	progress progressTracker
	wake     wait.Signal
	// timeoutCount is the number of tasks that timed out since the last one that finished.
	timeoutCount atomic.Int64
	isIdle       atomic.Bool
}

// NewCoordinator returns a Coordinator that does nothing until Run.
func NewCoordinator(options Options) *Coordinator {
	options.RangeBytes, options.Logger = cmp.Or(options.RangeBytes, defaultRangeBytes), cmp.Or(options.Logger, slog.Default())
	if options.Execute == nil {
		options.Execute = func(ctx context.Context, task Task) (Result, error) { return RunTask(ctx, options.Topology, task) }
	}
	if options.OnCopied == nil {
		options.OnCopied = func(context.Context, change.KeyRange) {}
	}
	if options.IsPaused == nil {
		options.IsPaused = func(string) bool { return false }
	}
	if options.GetRowLimit == nil {
		options.GetRowLimit = func() int { return 0 }
	}
	pacer := rangejob.NewPacer(options.GetParallelism, options.GetLag)
	pacer.Logger = options.Logger
	return &Coordinator{
		options:  options,
		pacer:    pacer,
		throttle: throttle{getLimit: options.GetRowLimit},
		sinks:    newSinkTable(options.Topology, options.IsPaused),
		progress: progressTracker{scanned: make([]change.RangeSet, len(options.Topology.Shards))},
		wake:     wait.NewSignal(),
	}
}

// GetPacer returns the copy's Pacer, so that a verify has the same parallelism and lag.
func (c *Coordinator) GetPacer() *rangejob.Pacer { return c.pacer }

// GetProgress returns the progress as of the last poll of the sinks. It does not block.
func (c *Coordinator) GetProgress() Progress { return c.progress.getProgress() }

// IsIdle reports whether no task runs, and Run saw every sink complete when it last looked for work.
func (c *Coordinator) IsIdle() bool { return c.isIdle.Load() }

// Refresh polls the sinks and has Run look for work now. After it, GetProgress reflects any earlier Reset.
func (c *Coordinator) Refresh(ctx context.Context) {
	c.poll(ctx)
	c.wake.Notify()
}

func (c *Coordinator) poll(ctx context.Context) {
	c.sinks.poll(ctx)
	c.progress.observeStates(c.sinks)
}

// Run fills the sinks until ctx ends, and returns its error. It retries every failure. Call it once.
func (c *Coordinator) Run(ctx context.Context) error {
	var firstReady time.Time
	lastProgress := time.Now()
	for {
		// While every sink is complete, no head is needed, and finding one costs a PostgreSQL table a commit.
		wasIdle := c.isIdle.Load()
		c.sinks.pollWith(ctx, !wasIdle)
		c.progress.observeStates(c.sinks)
		readyCount, waitingCount := c.sinks.countIncomplete()
		if c.isIdle.Store(readyCount+waitingCount == 0); wasIdle && !c.isIdle.Load() {
			continue
		}
		delay := idleInterval
		if readyCount == 0 {
			firstReady = time.Time{}
		} else if firstReady.IsZero() {
			firstReady = time.Now()
		}
		switch {
		case readyCount+waitingCount == 0:
		case c.options.IsPaused(CopyName):
			c.measurePausedProgress(ctx)
			delay = busyInterval
		case readyCount == 0:
			delay = min(max(joinInterval, time.Since(lastProgress)/10), busyInterval)
		case waitingCount > 0 && time.Since(firstReady) < joinTimeout:
			delay = joinInterval
		default:
			delay = 0
			if err := c.runPass(ctx); err != nil && ctx.Err() == nil {
				c.recordError(err)
				delay = busyInterval
			}
			lastProgress = time.Now()
		}
		if !c.wake.WaitAtMost(ctx, delay) {
			return ctx.Err()
		}
	}
}

func (c *Coordinator) recordError(err error) {
	if c.progress.recordError(err) {
		c.options.Logger.Warn("copy step failed and will be retried", "error", err)
	}
}

// runPass visits each range once. What a sink fails to take is left for the next pass.
func (c *Coordinator) runPass(ctx context.Context) error {
	limits := rangejob.RangeLimits{MaxBytes: c.options.RangeBytes, MaxRowCount: maxRangeRowCount, Parallelism: min(c.pacer.GetParallelism(), maxOccupiedWorkers)}
	owners := c.sinks.listNeededOwners()
	if len(owners) == 0 {
		return nil
	}
	layout, err := rangejob.SplitTable(ctx, c.options.Topology, owners, limits)
	if err != nil {
		return err
	}
	c.progress.setRanges(layout.Ranges, layout.RowCount)
	c.progress.observeStates(c.sinks)
	c.progress.beginPass(layout.ExactRowCount)

	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	background.Go(func() {
		for wait.Sleep(ctx, busyInterval) {
			c.poll(ctx)
		}
	})
	background.Go(func() { c.refineProgressRanges(ctx, owners, layout) })
	if layout.ExactRowCount > 0 {
		background.Go(func() { c.pollRowCount(ctx, owners[0]) })
	}
	pass := &pass{Coordinator: c, layout: layout}
	pass.copyReceipts(ctx)
	background.Go(func() {
		for wait.Sleep(ctx, busyInterval) {
			pass.copyReceipts(ctx)
		}
	})
	return c.pacer.ProcessRanges(ctx, orderRanges(layout.Ranges), math.MaxInt, pass.processRange)
}

// orderRanges puts the last tenth of the ranges first, in descending order. With ascending keys they have the most
// writes and take several times longer to read, so the pass would otherwise end with a few slow tasks.
func orderRanges(ranges []change.KeyRange) []change.KeyRange {
	oldCount := len(ranges) * 9 / 10
	ordered := slices.Concat(ranges[oldCount:], ranges[:oldCount])
	slices.Reverse(ordered[:len(ranges)-oldCount])
	return ordered
}

// refineProgressRanges splits a table of few ranges again, so that the progress of a slow pass moves within a range.
func (c *Coordinator) refineProgressRanges(ctx context.Context, owners []change.LogID, layout *rangejob.Layout) {
	if len(layout.Ranges) >= progressRangeCount/10 || !wait.Sleep(ctx, busyInterval) {
		return
	}
	rowCount := int(layout.RowCount/progressRangeCount) + 1
	limits := rangejob.RangeLimits{MaxBytes: layout.RangeBytes, MaxRowCount: rowCount}
	if finer, err := rangejob.SplitTable(ctx, c.options.Topology, owners, limits); err == nil {
		c.progress.setRanges(finer.Ranges, finer.RowCount)
	}
}

// measurePausedProgress gives the progress its ranges if the copy has been paused since before this Coordinator.
func (c *Coordinator) measurePausedProgress(ctx context.Context) {
	owners := c.sinks.listNeededOwners()
	if c.progress.hasRanges() || len(owners) == 0 {
		return
	}
	limits := rangejob.RangeLimits{MaxBytes: c.options.RangeBytes, MaxRowCount: maxRangeRowCount}
	if layout, err := rangejob.SplitTable(ctx, c.options.Topology, owners, limits); err == nil {
		c.progress.setRanges(layout.Ranges, layout.RowCount)
		c.refineProgressRanges(ctx, owners, layout)
	}
}

// pollRowCount gives the progress the row count of owner until ctx ends.
func (c *Coordinator) pollRowCount(ctx context.Context, owner change.LogID) {
	for wait.Sleep(ctx, idleInterval) {
		if statistics, err := c.options.Topology.GetStore(owner).GetStatistics(ctx); err == nil {
			c.progress.setLatestRowCount(statistics.RowCount)
		}
	}
}
