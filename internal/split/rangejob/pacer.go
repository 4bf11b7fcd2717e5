package rangejob

import (
	"log/slog"
	"slices"
	"sync"
	"time"
)

const (
	// A task is slow once it has run for minSlowDuration, and for twice as long as the fastest of the last
	// durationCount.
	minSlowDuration = CallTimeout * 4 / 5
	durationCount   = 16
	// A slow task multiplies the limit by decreaseFactor, once per decreaseInterval.
	decreaseFactor   = 0.7
	decreaseInterval = 4 * time.Second
	// No further task starts while a sink lags by highLag. A lag above outageLag is an outage, which that does not end.
	highLag   = 1500 * time.Millisecond
	outageLag = 10 * time.Second
	// More tasks at the start would queue at the source together, while the later stages have no work.
	maxInitialLimit = 12
)

// Pacer limits the number of concurrent tasks. It does not protect the application: each node does that by admitting
// the tasks' work. More tasks than the nodes admit would only wait there, while their snapshots age and calls time out.
// The limit is never below 1, so a job always progresses.
type Pacer struct {
	// Logger, which may be replaced before the first job, gets each decrease of the limit.
	Logger *slog.Logger

	getParallelism func() int
	getLag         func() time.Duration

	mutex                    sync.Mutex
	limit                    float64
	isLagging                bool
	durations                []time.Duration
	lastDecrease, lastFinish time.Time
}

// NewPacer returns a Pacer whose limit is at most getParallelism(), or 1 if that is nil.
// getLag, which may be nil, returns the largest lag of the sinks that are not paused.
func NewPacer(getParallelism func() int, getLag func() time.Duration) *Pacer {
	if getParallelism == nil {
		getParallelism = func() int { return 1 }
	}
	if getLag == nil {
		getLag = func() time.Duration { return 0 }
	}
	return &Pacer{Logger: slog.New(slog.DiscardHandler), getParallelism: getParallelism, getLag: getLag}
}

// GetParallelism returns the upper bound of the limit.
func (p *Pacer) GetParallelism() int { return max(1, p.getParallelism()) }

// GetLimit returns the number of tasks that may run now.
func (p *Pacer) GetLimit() int {
	parallelism := p.GetParallelism()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isLagging {
		return 1
	}
	return min(max(1, int(p.limit)), parallelism)
}

func (p *Pacer) resetLimit(maxTaskCount int) {
	parallelism := p.GetParallelism()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.limit, p.durations = float64(min(parallelism, maxTaskCount, maxInitialLimit)), nil
}

func (p *Pacer) sampleLag() {
	lag := p.getLag()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isLagging = highLag < lag && lag < outageLag
}

func (p *Pacer) isSlowLocked(duration time.Duration) bool {
	return duration > minSlowDuration && (len(p.durations) == 0 || duration > 2*slices.Min(p.durations))
}

// recordFinishedTask raises the limit by one, unless the task was slow.
func (p *Pacer) recordFinishedTask(duration time.Duration, maxTaskCount int) {
	maxLimit := float64(min(p.GetParallelism(), maxTaskCount))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.durations = append(p.durations[max(0, len(p.durations)+1-durationCount):], duration)
	if p.lastFinish = time.Now(); !p.isSlowLocked(duration) {
		p.limit = min(p.limit+1, maxLimit)
	}
}

// recordRunningTasks lowers the limit if most of the tasks, which have run for durations, are slow.
func (p *Pacer) recordRunningTasks(durations []time.Duration) {
	slices.Sort(durations)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(durations) == 0 || p.limit <= 1 || time.Since(p.lastDecrease) < decreaseInterval {
		return
	}
	// While tasks finish, the previous decrease takes effect first.
	if len(durations) > int(p.limit) && time.Since(p.lastFinish) < minSlowDuration {
		return
	}
	if median := durations[len(durations)/2]; p.isSlowLocked(median) {
		p.limit, p.lastDecrease = max(p.limit*decreaseFactor, 1), time.Now()
		p.Logger.Info("the copy or verify runs fewer tasks",
			"task_limit", int(p.limit), "task_duration", median.String())
	}
}
