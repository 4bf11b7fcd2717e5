package workload

import (
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/history"
)

const (
	// maxLaneRate is the request rate of one dispatching goroutine.
	maxLaneRate = 20_000
	// maxLaneWorkers bounds the memory of a backlog. A request beyond it is recorded as timed out, without being sent.
	maxLaneWorkers   = 50_000
	maxIdleWorkers   = 1024
	maxDispatchBurst = 64
)

// request is one scheduled operation.
type request struct {
	scheduled time.Duration
	random    random
}

// computeSendTime returns the time at which count requests are due at the given base rate.
func (b Burst) computeSendTime(count, rate float64) time.Duration {
	// work is the time that count requests would take without bursts.
	work := count / rate
	if b.Length == 0 {
		return time.Duration(work * float64(time.Second))
	}
	steady := (b.Every - b.Length).Seconds()
	periodWork := steady + b.Length.Seconds()*b.Factor
	periods := math.Floor(work / periodWork)
	offset := work - periods*periodWork
	if offset > steady {
		offset = steady + (offset-steady)/b.Factor
	}
	return time.Duration((periods*b.Every.Seconds() + offset) * float64(time.Second))
}

// RoundUpToPeriods returns the shortest whole number of periods that covers duration.
// An interval of that length has the load's usual share of bursts, wherever it starts.
func (b Burst) RoundUpToPeriods(duration time.Duration) time.Duration {
	if b.Length == 0 {
		return duration
	}
	return (duration + b.Every - 1) / b.Every * b.Every
}

// startSchedule calls issue at rate per second until Stop, whether or not earlier calls have returned.
// The partitions of a run share the lanes of one schedule.
func (g *Generator) startSchedule(ctx context.Context, rate float64, burst Burst, stream uint64, kind history.Kind, issue func(context.Context, request)) {
	laneCount := int(math.Ceil(rate/float64(g.partition.Count)/maxLaneRate)) * g.partition.Count
	for laneIndex := g.partition.Index; laneIndex < laneCount; laneIndex += g.partition.Count {
		g.running.Go(func() {
			workers := &workerPool{generator: g, requests: make(chan request), kind: kind, issue: issue}
			defer close(workers.requests)
			timer := time.NewTimer(0)
			defer timer.Stop()
			var now time.Duration
			for sequence := laneIndex; ; sequence += laneCount {
				due := burst.computeSendTime(float64(sequence), rate)
				if due > now {
					timer.Reset(due - g.GetElapsed())
					select {
					case <-timer.C:
						now = g.GetElapsed()
					case <-g.stopping:
						return
					}
				}
				// A lane that is late would otherwise start requests faster than the process can read their answers.
				// Latency counts from due, so the wait is part of it.
				if sequence/laneCount%maxDispatchBurst == 0 {
					runtime.Gosched()
				}
				workers.dispatch(ctx, request{scheduled: due, random: newRandom(g.spec.Seed, uint64(sequence), stream)})
			}
		})
	}
}

// workerPool runs each request at once, on an idle goroutine or else a new one.
// Reusing goroutines saves growing a stack for every request.
type workerPool struct {
	generator              *Generator
	requests               chan request
	kind                   history.Kind
	issue                  func(context.Context, request)
	workerCount, idleCount atomic.Int32
}

func (p *workerPool) dispatch(ctx context.Context, next request) {
	select {
	case p.requests <- next:
		return
	default:
	}
	if p.workerCount.Load() >= maxLaneWorkers {
		id, shed := p.generator.Log.Append()
		*shed = history.Operation{
			Kind: p.kind, Outcome: history.NotApplied, Value: history.Value{Last: id},
			Scheduled: next.scheduled, Called: next.scheduled, Returned: next.scheduled + p.generator.spec.ClientTimeout,
		}
		return
	}
	p.workerCount.Add(1)
	p.generator.running.Go(func() { p.runWorker(ctx, next) })
}

func (p *workerPool) runWorker(ctx context.Context, next request) {
	defer p.workerCount.Add(-1)
	for isOpen := true; isOpen; p.idleCount.Add(-1) {
		p.issue(ctx, next)
		if isOpen = p.idleCount.Add(1) <= maxIdleWorkers; isOpen {
			next, isOpen = <-p.requests
		}
	}
}
