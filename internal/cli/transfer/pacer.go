package transfer

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// A row costs the sinks as much as rowCostBytes of its data do.
	rowCostBytes = 256
	// minWindowBytes is the window at the start, and for sinks that are very slow.
	minWindowBytes = 1 << 20
	// windowDuration is the lag that the pacer aims at.
	windowDuration = 1500 * time.Millisecond
	// lagSampleDelay covers the time that a log's reader needs to learn of a write.
	lagSampleDelay  = 100 * time.Millisecond
	lagPollInterval = 100 * time.Millisecond
	lagPollTimeout  = 5 * time.Second
	// unpacedDuration follows a failure to read the lag, because writes do not depend on the splitters.
	unpacedDuration = 30 * time.Second
)

// lagPacer limits the rows that the sinks have not applied to what they applied in the last windowDuration. A limit on
// the lag alone would act too late: by the time that a lag shows, a fast source has queued several times as much.
type lagPacer struct {
	getLag func(context.Context) (time.Duration, error)

	// admission is held while a batch waits for the window. All sizes are sums of costs since the start.
	admission                                    *semaphore.Weighted
	admittedBytes, appliedBytes                  int64
	windowBytes                                  int64
	lastPollTime, lastIncreaseTime, unpacedUntil time.Time
	// applied has the increases of appliedBytes within the last windowDuration.
	applied []costSample

	savedMutex sync.Mutex
	// saved has the batches that the sinks may lack, in the order of their completion.
	saved []costSample
}

type costSample struct {
	time      time.Time
	costBytes int64
}

func newLagPacer(getLag func(context.Context) (time.Duration, error)) *lagPacer {
	return &lagPacer{
		getLag: getLag, admission: semaphore.NewWeighted(1), windowBytes: minWindowBytes, lastIncreaseTime: time.Now(),
	}
}

// run calls save once the window has room.
func (p *lagPacer) run(ctx context.Context, rows []client.EncodedRow, save func() error) error {
	if p.getLag == nil {
		return save()
	}
	var costBytes int64
	for i := range rows {
		costBytes += int64(rowCostBytes + len(rows[i].Key) + len(rows[i].Value))
	}
	if err := p.admit(ctx, costBytes); err != nil {
		return err
	}
	err := save()
	p.savedMutex.Lock()
	defer p.savedMutex.Unlock()
	p.saved = append(p.saved, costSample{time.Now(), costBytes})
	return err
}

func (p *lagPacer) admit(ctx context.Context, costBytes int64) error {
	if err := p.admission.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.admission.Release(1)
	for p.isFull() {
		if err := wait.SleepOrFail(ctx, time.Until(p.lastPollTime.Add(lagPollInterval))); err != nil {
			return err
		}
		p.pollLag(ctx)
	}
	p.admittedBytes += costBytes
	return nil
}

func (p *lagPacer) isFull() bool {
	return p.admittedBytes-p.appliedBytes >= p.windowBytes && time.Now().After(p.unpacedUntil)
}

// pollLag counts the batches that are older than the lag as applied, and resizes the window.
func (p *lagPacer) pollLag(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lagPollTimeout)
	defer cancel()
	start := time.Now()
	lag, err := p.getLag(ctx)
	if err != nil {
		lag, p.unpacedUntil = 0, time.Now().Add(unpacedDuration)
	}
	p.savedMutex.Lock()
	var costBytes int64
	for ; len(p.saved) > 0 && start.Sub(p.saved[0].time) >= lag+lagSampleDelay; p.saved = p.saved[1:] {
		costBytes += p.saved[0].costBytes
	}
	p.savedMutex.Unlock()
	p.appliedBytes += costBytes
	// No batch starts during a poll, so a slow one extends the period.
	period := windowDuration + time.Since(start)
	if elapsed := start.Sub(p.lastIncreaseTime); costBytes > 0 {
		// A sink that applies a whole window at once would otherwise get the same window again, however long it took.
		costBytes, p.lastIncreaseTime = int64(float64(costBytes)*period.Seconds()/max(elapsed, period).Seconds()), start
	}
	p.applied = slices.DeleteFunc(p.applied, func(sample costSample) bool { return start.Sub(sample.time) >= period })
	p.applied, p.lastPollTime, p.windowBytes = append(p.applied, costSample{start, costBytes}), start, 0
	for _, sample := range p.applied {
		p.windowBytes += sample.costBytes
	}
	p.windowBytes = max(p.windowBytes, minWindowBytes)
}
