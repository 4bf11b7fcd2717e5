package workload

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/history"
)

const (
	// One write in lagSampleDivisor is sampled, within the two intervals per shard.
	lagSampleDivisor  = 200
	minSampleInterval = 50 * time.Millisecond
	maxSampleInterval = 500 * time.Millisecond
	lagQueueLength    = 4096

	// A probe is repeated after a quarter of the lag so far, within these delays.
	minProbeDelay = 25 * time.Millisecond
	maxProbeDelay = 100 * time.Millisecond
	// lagDrainTimeout is how long after Stop a probe still waits. It is above the lag bound.
	lagDrainTimeout = 6 * time.Second
)

// LagSample is the time from a write's acknowledgement until a client saw it in a sink.
type LagSample struct {
	Acknowledged time.Duration
	// Visible is when the first read that showed the write returned, or when probing stopped.
	Visible time.Duration
	Shard   int
	Sink    history.Copy
}

// lagProber follows a sample of each shard's writes into the two copies that are not its write side.
type lagProber struct {
	generator *Generator
	interval  time.Duration
	shards    []shardProbes

	mutex   sync.Mutex
	samples []LagSample
}

type shardProbes struct {
	nextSampleTime atomic.Int64
	queues         [len(copyNames)]chan lagProbe
}

// lagProbe is a sampled write.
type lagProbe struct {
	write *history.Operation
	// lastConcurrentID is 0 if versions order the writes. Otherwise each write with a higher id follows this one.
	lastConcurrentID uint32
}

// isShownBy reports whether read shows the write or a later one.
func (p lagProbe) isShownBy(read *history.Operation) bool {
	if read.Outcome == history.NotFound {
		return p.write.Kind == history.Delete
	}
	if id := read.Value.Last; p.lastConcurrentID != 0 {
		return read.Outcome == history.OK && (id == p.write.Value.Last || id > p.lastConcurrentID)
	}
	return read.Outcome == history.OK && read.Version >= p.write.Version
}

func newLagProber(g *Generator) *lagProber {
	interval := time.Duration(float64(time.Second) * lagSampleDivisor * float64(g.spec.Shards) / max(g.spec.WritesPerSecond, 1))
	interval = min(max(interval, minSampleInterval), maxSampleInterval) * time.Duration(g.partition.Count)
	return &lagProber{generator: g, interval: interval, shards: make([]shardProbes, g.spec.Shards)}
}

// ListLagSamples returns the samples after Stop.
func (g *Generator) ListLagSamples() []LagSample { return g.lag.samples }

func (p *lagProber) start(ctx context.Context) {
	for shard := range p.shards {
		for _, sink := range history.Sinks {
			p.shards[shard].queues[sink] = make(chan lagProbe, lagQueueLength)
			p.generator.running.Go(func() { p.probeSink(ctx, shard, sink) })
		}
	}
}

// offer samples an acknowledged write if the shard's interval has passed.
func (p *lagProber) offer(shard int, write *history.Operation) {
	probes := &p.shards[shard]
	due := probes.nextSampleTime.Load()
	if int64(write.Called) < due || !p.generator.areSinksOpen.Load() || !probes.nextSampleTime.CompareAndSwap(due, int64(write.Called+p.interval)) {
		return
	}
	probe, sinks := lagProbe{write: write}, []history.Copy{history.SearchIndex, history.Total}
	if p.generator.sql != nil {
		probe.lastConcurrentID = uint32(p.generator.Log.Len())
	}
	if p.generator.sql != nil && write.Copy == history.Owner {
		sinks = append(sinks, history.Shards) // A proxy does not say which of the two tables is the follower.
	} else if write.GetWriteSide() == history.Total {
		sinks[1] = history.Shards
	}
	for _, sink := range sinks {
		select {
		case probes.queues[sink] <- probe:
		default: // the older writes in the queue show the larger lag
		}
	}
}

func (p *lagProber) probeSink(ctx context.Context, shard int, sink history.Copy) {
	g := p.generator
	source := newRandom(g.spec.Seed, uint64(shard), sinkReadStream+uint64(sink)<<8)
	for !g.isStopping() {
		select {
		case probe := <-p.shards[shard].queues[sink]:
			if visible, isMeasured := p.waitUntilVisible(ctx, &source, probe, sink); isMeasured {
				p.mutex.Lock()
				p.samples = append(p.samples,
					LagSample{Acknowledged: probe.write.Returned, Visible: visible, Shard: shard, Sink: sink})
				p.mutex.Unlock()
			}
		case <-g.stopping:
		}
	}
}

func (p *lagProber) waitUntilVisible(
	ctx context.Context, source *random, probe lagProbe, sink history.Copy,
) (visible time.Duration, isMeasured bool) {
	g, write := p.generator, probe.write
	readCopy := func(from history.Copy) history.Operation {
		index := g.pickClient(source)
		read := history.Operation{Scheduled: g.GetElapsed(), Kind: history.Probe, Key: write.Key, Client: index, Copy: from}
		return g.sendRead(ctx, g.clients[index], read)
	}
	time.Sleep(write.Returned + minProbeDelay - g.GetElapsed())
	for g.areSinksOpen.Load() && ctx.Err() == nil {
		read := readCopy(sink)
		if probe.isShownBy(&read) {
			return read.Returned, true
		}
		// An absent row has no version, nor has one of SQL clients. The write side tells whether it follows the write.
		if read.Outcome == history.NotFound || read.Outcome == history.NotReady ||
			read.Outcome == history.OK && g.sql != nil {
			switch current := readCopy(history.Owner); {
			case read.Outcome != history.NotReady && current.Outcome == read.Outcome && current.Value == read.Value:
				return read.Returned, true
			case read.Outcome == history.NotReady && current.Outcome == history.NotFound:
				// A collected tombstone looks the same as a range that is not copied yet.
				return 0, false
			}
		}
		lag := read.Returned - write.Returned
		if lag > lagDrainTimeout && g.isStopping() {
			return read.Returned, true
		}
		time.Sleep(min(max(lag/4, minProbeDelay), maxProbeDelay))
	}
	return 0, false
}
