package rangejob

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/wait"
)

const (
	sampleInterval = 250 * time.Millisecond
	sampleTimeout  = time.Second
	// settleTime is how long a lower limit takes to show in Statistics.WriteLatencyP99.
	settleTime = 1250 * time.Millisecond
	// idleTime is how long no job must have run for the write latency to count as the baseline.
	idleTime = 3 * time.Second
	// probeDelay is how long latency holds a job before it pauses to measure the baseline again. A rise that
	// is not the job's would otherwise keep it there to its end. After a probe that confirms the baseline, probeInterval applies.
	probeDelay, probeInterval = 2500 * time.Millisecond, 15 * time.Second
	// A probe's baseline is the highest of probeSampleCount samples, because a noisy host's p99 varies severalfold from second to second.
	probeSampleCount = 4
	// A probe's baseline falls only to the highest of the last baselineWindowCount samples.
	baselineWindowCount = 40
	// A job counts as held once its limit is below 2, or below heldShare of its initial limit.
	heldShare = 1.0 / 3
	// While a probe's baseline is above maxLatency, the owner's p99 hides the job's effect.
	// The limit then stays at or below the initial one, or minNoisyLimit if that is more.
	minNoisyLimit = 4

	// The latency guard: p99 may double or rise by allowedLatencyRise, whichever is more, up to maxLatency.
	allowedLatencyRise = 10 * time.Millisecond
	maxLatency         = 50 * time.Millisecond
	// highLag is the sink lag that counts as full load. A lag above outageLag is an outage, which a slower job does not end.
	highLag   = 1500 * time.Millisecond
	outageLag = 10 * time.Second

	// The limit rises below lowLoad and falls above highLoad. A load of 1 is at the latency guard or at highLag.
	// The margin is for the delays that a client sees and the store does not.
	lowLoad, highLoad              = 0.4, 0.7
	increaseFactor, decreaseFactor = 1.12, 0.7
	// A p99 above stallLatency means a growing backlog, which must end long before writes time out. The limit then falls by
	// stallFactor, and becomes a ceiling that doubles in about 9 s of low load, so that a probe does not restore the old limit.
	stallLatency                 = 500 * time.Millisecond
	stallFactor, ceilingIncrease = 0.25, 1.02
	// initialShare is the part of the parallelism with which a job starts, up to maxInitialLimit tasks.
	initialShare    = 0.5
	maxInitialLimit = 48
)

// Pacer limits the number of concurrent tasks by the owners' write latency and the sinks' lag.
// The limit is never below 1, so a job always progresses. Jobs that follow each other share a Pacer,
// so that the second does not take the latency under the first as its baseline.
type Pacer struct {
	// Logger, which may be replaced before the first job, gets each baseline and each decrease of the limit.
	Logger *slog.Logger

	topology       *change.Topology
	getParallelism func() int
	getLag         func() time.Duration

	mutex    sync.Mutex
	baseline time.Duration
	// ceiling bounds limit after a stall, and is infinite before one.
	limit, ceiling float64
	jobCount       int
	// slowSince is when the latency rose above highLoad, or zero if it is below.
	slowSince time.Time
	// recentLatencies holds the last samples since a probe, and is nil before the first probe.
	recentLatencies []time.Duration
	// isHeldByLatency is whether the last decrease since the last baseline was for latency, and not for lag.
	isHeldByLatency bool
	// nextProbe is when the job pauses unless its limit rises above getHeldLimit.
	lastJobEnd, lastDecrease, nextProbe time.Time
}

// NewPacer returns a Pacer whose limit is at most getParallelism(), or 1 if that is nil.
// getLag, which may be nil, returns the largest lag of the sinks that are not paused.
func NewPacer(topology *change.Topology, getParallelism func() int, getLag func() time.Duration) *Pacer {
	if getParallelism == nil {
		getParallelism = func() int { return 1 }
	}
	if getLag == nil {
		getLag = func() time.Duration { return 0 }
	}
	return &Pacer{Logger: slog.New(slog.DiscardHandler), topology: topology, getParallelism: getParallelism, getLag: getLag, ceiling: math.Inf(1)}
}

// GetParallelism returns the upper bound of the limit.
func (p *Pacer) GetParallelism() int { return max(1, p.getParallelism()) }

// GetLimit returns the number of tasks that may run now.
func (p *Pacer) GetLimit() int {
	parallelism := p.GetParallelism()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return min(max(1, int(p.limit)), parallelism)
}

func getInitialLimit(parallelism float64) float64 {
	return min(max(1, parallelism*initialShare), maxInitialLimit)
}

func getHeldLimit(parallelism float64) float64 { return max(2, heldShare*getInitialLimit(parallelism)) }

// latencySample is the owners' write p99, weighted by their write rates. It is zero without writes.
type latencySample struct {
	// current covers about the last second. typical is the median of the last 10 s, up to twice current.
	// A noisy host's p99 varies severalfold, and a baseline from its lowest second would hold every job back.
	current, typical time.Duration
}

func (p *Pacer) measureLatency(ctx context.Context) (latencySample, error) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	owners, err := FindOwners(ctx, p.topology)
	if err != nil {
		return latencySample{}, err
	}
	_, statistics, err := getStatistics(ctx, p.topology, owners)
	var currentSum, typicalSum, writeRate float64
	for _, store := range statistics {
		currentSum += store.WritesPerSecond * float64(store.WriteLatencyP99)
		typicalSum += store.WritesPerSecond * float64(cmp.Or(store.MedianWriteLatencyP99, store.WriteLatencyP99))
		writeRate += store.WritesPerSecond
	}
	if writeRate == 0 {
		return latencySample{}, err
	}
	return latencySample{current: time.Duration(currentSum / writeRate), typical: time.Duration(min(typicalSum, 2*currentSum) / writeRate)}, err
}

// beginJob measures the baseline and resets the limit, unless another job has run within idleTime.
// It then lowers the limit to maxTaskCount, so that a decrease has an effect at once.
func (p *Pacer) beginJob(ctx context.Context, maxTaskCount int) (endJob func()) {
	parallelism := float64(p.GetParallelism())
	p.mutex.Lock()
	isIdle := p.jobCount == 0 && time.Since(p.lastJobEnd) > idleTime
	if p.jobCount++; isIdle {
		p.limit, p.ceiling = getInitialLimit(parallelism), math.Inf(1)
	}
	p.mutex.Unlock()
	if isIdle {
		p.measureBaseline(ctx, false)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.limit = min(p.limit, float64(maxTaskCount))
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.jobCount, p.lastJobEnd = p.jobCount-1, time.Now()
	}
}

// measureBaseline takes the typical latency as the baseline, or in a probe the current one. Without writes, the limit rises to its bound.
func (p *Pacer) measureBaseline(ctx context.Context, isProbe bool) {
	sample, err := p.measureLatency(ctx)
	latency := sample.typical
	if isProbe {
		latency = sample.current
	}
	for count := 1; isProbe && count < probeSampleCount && err == nil && wait.SleepOrFail(ctx, sampleInterval) == nil; count++ {
		sample, err = p.measureLatency(ctx)
		latency = max(latency, sample.current)
	}
	parallelism := float64(p.GetParallelism())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isHeldByLatency, p.recentLatencies = false, nil; err != nil {
		p.nextProbe = time.Now().Add(probeInterval)
		return
	}
	if isProbe {
		p.recentLatencies = []time.Duration{latency}
	}
	switch {
	case latency == 0:
		p.limit = parallelism
	case isProbe && computeLoad(p.baseline, latency, 0) > lowLoad:
		// The latency stayed high without the job, so the decreases had no effect.
		p.limit = max(p.limit, min(getInitialLimit(parallelism), p.ceiling))
	case isProbe:
		p.nextProbe = time.Now().Add(probeInterval)
	}
	if isProbe || p.baseline == 0 {
		p.baseline = latency
	}
	// A job often follows a handoff, whose held writes are in the sample. If the load has really grown, a probe finds that out.
	p.baseline = min(p.baseline, latency)
	p.capNoisyLimitLocked(parallelism)
	p.Logger.Info("measured the write latency without a copy or verify", "write_p99", latency.String(), "task_limit", int(p.limit))
}

// needsProbe reports whether the job should pause and call measureBaseline. Its last few ranges take less time than that.
func (p *Pacer) needsProbe(remainingRangeCount int) bool {
	parallelism := float64(p.GetParallelism())
	if float64(remainingRangeCount) <= getInitialLimit(parallelism) {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isHeldByLatency && p.limit < getHeldLimit(parallelism) && time.Now().After(p.nextProbe)
}

// adjustContinuously samples the load and adjusts the limit until ctx ends.
func (p *Pacer) adjustContinuously(ctx context.Context, isSaturated func() bool) {
	for wait.SleepOrFail(ctx, sampleInterval) == nil {
		if sample, err := p.measureLatency(ctx); err == nil {
			p.adjust(time.Now(), sample, p.getLag(), isSaturated())
		}
	}
}

// adjust applies one sample. The limit rises only while isSaturated, when the job uses all of it.
func (p *Pacer) adjust(now time.Time, sample latencySample, lag time.Duration, isSaturated bool) {
	latency, parallelism := sample.current, float64(p.GetParallelism())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A high baseline may have been measured during a spike, such as the start of the streams.
	recentLatency := sample.typical
	if p.recentLatencies != nil {
		p.recentLatencies = append(p.recentLatencies[max(0, len(p.recentLatencies)-baselineWindowCount+1):], latency)
		recentLatency = slices.Max(p.recentLatencies)
	}
	p.baseline = min(p.baseline, max(recentLatency, allowedLatencyRise))
	load := computeLoad(p.baseline, latency, lag)
	isSlow := computeLoad(p.baseline, latency, 0) > highLoad
	if earliest := now.Add(probeDelay); (p.limit >= getHeldLimit(parallelism) || !p.isHeldByLatency) && earliest.After(p.nextProbe) {
		p.nextProbe = earliest
	}
	if !isSlow {
		p.slowSince = time.Time{}
	} else if p.slowSince.IsZero() {
		p.slowSince = now
	}
	switch {
	case isSlow && now.Sub(p.slowSince) < settleTime:
		// One stall of the disk or the network stays in the p99 for that long, and a lower limit would not prevent the next.
	case load > highLoad && now.Sub(p.lastDecrease) >= settleTime:
		if p.limit > 1 {
			p.Logger.Info("the copy or verify slows down", "task_limit", int(p.limit), "write_p99", latency.String(), "baseline", p.baseline.String(), "lag", lag.String())
		}
		if isSlow && latency > stallLatency {
			p.ceiling = max(p.limit*stallFactor, 1)
		}
		p.limit, p.lastDecrease, p.isHeldByLatency = p.limit*decreaseFactor, now, isSlow
	case load < lowLoad && isSaturated:
		p.limit, p.ceiling = p.limit*increaseFactor, p.ceiling*ceilingIncrease
	}
	p.limit = min(max(p.limit, 1), parallelism, p.ceiling)
	p.capNoisyLimitLocked(parallelism)
}

func (p *Pacer) capNoisyLimitLocked(parallelism float64) {
	if p.recentLatencies != nil && p.baseline > maxLatency {
		p.limit = min(p.limit, max(getInitialLimit(parallelism), minNoisyLimit))
	}
}

// computeLoad returns the used fraction of the allowed latency rise or of the allowed lag, whichever is larger.
func computeLoad(baseline, latency, lag time.Duration) float64 {
	allowedRise := max(min(baseline, maxLatency-baseline), allowedLatencyRise)
	if baseline >= maxLatency {
		allowedRise = baseline
	}
	load := float64(latency-baseline) / float64(allowedRise)
	if lag < outageLag {
		load = max(load, float64(lag)/float64(highLag))
	}
	return load
}
