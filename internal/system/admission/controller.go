package admission

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// adjustInterval is how often the rates follow the delays.
const adjustInterval = 50 * time.Millisecond

// Activity is how much Bulk and Urgent work ran in an interval.
type Activity byte

const (
	// Idle means that no work ran or waited.
	Idle Activity = iota
	// Throttled means that too little ran to delay a request.
	Throttled
	// Busy is anything more.
	Busy
	activityCount
)

// coreCount is read before anything changes GOMAXPROCS, whose default respects a container's CPU quota.
var coreCount = runtime.GOMAXPROCS(0)

// GetCoreCount returns the number of cores that the process may keep busy.
func GetCoreCount() int { return coreCount }

// Options configures a Controller. Only SlotCount is required.
type Options struct {
	// SlotCount is the number of calls of Work.Run that may execute at a time.
	SlotCount  int
	CoreBudget *CoreBudget
	StealMeter *StealMeter
	Peers      []Peer
	// OnSlotUse is called with 1 when a slot is taken, and with -1 when it is released.
	OnSlotUse func(delta int)
}

// Controller sets the rates of a node's background work from the delays that the work can cause: the latency of
// requests here and on affected peers, the log's sync, and the round trip through this machine's network queue. It does
// not ask which resource is short. Each rate falls from its own measured use, so the one that matters falls too.
type Controller struct {
	options  Options
	slots    slotQueue
	limiters [resourceCount]*limiter
	peers    []*peerMonitor

	// mutex guards the rest, except the histograms of signals.
	mutex   sync.Mutex
	signals [signalCount]signal
	// ownActivity is that of the last interval. activityTimes has when this node or a polling peer last had each.
	ownActivity   Activity
	activityTimes [activityCount]time.Time
	// workTime and requestTime are when this node last had background work and a request.
	workTime, requestTime time.Time
	requestPressure       float64
	congestedTime         time.Duration
}

// NewController returns a Controller whose rates are unlimited until Run lowers them.
func NewController(options Options) *Controller {
	if options.OnSlotUse == nil {
		options.OnSlotUse = func(int) {}
	}
	c := &Controller{options: options, slots: slotQueue{freeCount: max(options.SlotCount, 1)}}
	for limited := range resourceCount {
		c.limiters[limited] = newLimiter(limited, c.slots.freeCount)
	}
	for kind := range signalCount {
		c.signals[kind].minAllowance = minAllowances[kind]
	}
	for _, peer := range options.Peers {
		c.peers = append(c.peers, &peerMonitor{Peer: peer})
	}
	return c
}

// Run adjusts the rates until ctx ends.
func (c *Controller) Run(ctx context.Context) {
	var polls sync.WaitGroup
	defer polls.Wait()
	for _, peer := range c.peers {
		polls.Go(func() { peer.pollUntilCanceled(ctx, c.getActivity) })
	}
	for start := time.Now(); wait.Sleep(ctx, adjustInterval); start = time.Now() {
		c.adjustRates(time.Since(start))
	}
}

// getActivity also reports whether there was work a moment ago, since a job has gaps between its tasks.
func (c *Controller) getActivity() (activity Activity, hasRecentWork bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.ownActivity, time.Since(c.workTime) < pollTimeout
}

func (c *Controller) adjustRates(elapsed time.Duration) {
	pressure := c.collectPeerReports()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if pressure = max(pressure, c.measurePressureLocked()); pressure > 1 {
		c.congestedTime += elapsed
	}
	isServing := time.Since(c.requestTime) < pollTimeout
	c.options.CoreBudget.setServing(isServing || slices.ContainsFunc(c.peers, (*peerMonitor).isServingNeighbor))
	c.ownActivity = Idle
	for _, limiter := range c.limiters {
		c.ownActivity = max(c.ownActivity, limiter.adjust(pressure, elapsed))
	}
	if c.activityTimes[c.ownActivity] = time.Now(); c.ownActivity != Idle {
		c.workTime = time.Now()
	}
}

// collectPeerReports returns the highest pressure of the peers. It observes the shortest round trip,
// because a longer one is due to the other machine's queue.
func (c *Controller) collectPeerReports() (maxPressure float64) {
	var minRoundTrip time.Duration
	for _, peer := range c.peers {
		pressure, roundTrip := peer.getReport()
		if maxPressure = max(maxPressure, pressure); roundTrip > 0 && (minRoundTrip == 0 || roundTrip < minRoundTrip) {
			minRoundTrip = roundTrip
		}
	}
	if minRoundTrip > 0 {
		c.signals[signalRoundTrip].histogram.add(minRoundTrip)
	}
	return maxPressure
}

func (c *Controller) measurePressureLocked() float64 {
	activity := Busy
	for activity > Idle && time.Since(c.activityTimes[activity]) > reportLifetime {
		activity--
	}
	if time.Since(c.requestTime) < pollTimeout {
		c.signals[signalRequest].targetFactor = c.options.StealMeter.measureTargetFactor()
	}
	if c.requestPressure = c.signals[signalRequest].measurePressure(activity); c.requestPressure > 0 {
		c.requestTime = time.Now()
	}
	syncPressure := c.signals[signalSync].measurePressure(activity)
	return max(c.requestPressure, syncPressure, c.signals[signalRoundTrip].measurePressure(activity))
}
