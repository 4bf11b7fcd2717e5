package replication

import (
	"sync/atomic"
	"time"
)

// A round of replication costs each replica a sync, several system calls and
// several thread wake-ups, however few commands it carries. A busy node
// therefore starts rounds at an interval that grows with its request rate. An
// idle node starts one at once. See journal/replication-cpu.md.
//
// From alignedRate on, rounds start at multiples of a period on the wall clock. A follower then gets the entries of all
// its leaders together, and they share its wake-ups and its sync. See journal/aligned-rounds.md.
const (
	// Several groups divide a round's commands among as many entries, so only they gain from the longer period.
	singleGroupPeriod, multiGroupPeriod = 3 * time.Millisecond, 5 * time.Millisecond
	// Rounds are not paced up to unpacedRate requests per second. Up to alignedRate, which a few clients that wait for
	// each answer can reach, the interval grows by intervalPerRequest for each request per second.
	unpacedRate        = 2_000
	alignedRate        = 4_000
	intervalPerRequest = 375 * time.Nanosecond
	// busyTicks is how long a node counts as busy after a tick above unpacedRate.
	busyTicks = 4 * electionTicks
)

// pacer is the loop's state for spacing rounds.
type pacer struct {
	timer    *time.Timer
	interval time.Duration
	// alignedPeriod is a time.Duration, or 0 below alignedRate. It is also read outside the loop.
	alignedPeriod atomic.Int64
	// hasTimerFired is true for one iteration of the loop.
	hasTimerFired bool
	// requestCount counts the commands and reads submitted in this tick.
	requestCount int
	// remainingBusyTicks counts down from busyTicks.
	remainingBusyTicks int
	// waiting has the replicas whose queued requests wait for the next round.
	waiting []*replica
}

// updateInterval is called once per tick.
func (p *pacer) updateInterval(groupCount int) {
	rate := p.requestCount * int(time.Second/tickInterval)
	p.interval = intervalPerRequest * time.Duration(max(rate-unpacedRate, 0))
	switch {
	case rate < alignedRate:
		p.alignedPeriod.Store(0)
	case groupCount == 1:
		p.alignedPeriod.Store(int64(singleGroupPeriod))
	default:
		p.alignedPeriod.Store(int64(multiGroupPeriod))
	}
	p.requestCount, p.remainingBusyTicks = 0, max(p.remainingBusyTicks-1, 0)
	if rate > unpacedRate {
		p.remainingBusyTicks = busyTicks
	}
}

func (p *pacer) isBusy() bool { return p.remainingBusyTicks > 0 }

// scheduleRound is called by a Group whose queue is no longer empty. A request that cannot be batched further is urgent.
func (l *loop) scheduleRound(r *replica, isUrgent bool) {
	l.mutex.Lock()
	if isUrgent {
		l.inbox.urgent = append(l.inbox.urgent, r)
	} else {
		l.inbox.submitted = append(l.inbox.submitted, r)
	}
	needsWake := isUrgent || !l.isRoundScheduled
	l.mutex.Unlock()
	if needsWake {
		l.wake.Notify()
	}
}

// startRound lets the waiting replicas submit their requests, unless the previous round is too recent.
func (l *loop) startRound() {
	p := &l.pacer
	hasTimerFired := p.hasTimerFired
	p.hasTimerFired = false
	if l.isRoundScheduled || len(p.waiting) == 0 {
		return
	}
	delay, isAligned := p.getDelayBeforeRound(0)
	if !isAligned {
		delay = p.interval
	}
	if hasTimerFired || !isAligned {
		for _, r := range p.waiting {
			r.admitRequests()
		}
		p.waiting = clearSlice(p.waiting)
	}
	if delay > 0 {
		p.timer.Reset(delay)
		l.setRoundScheduled(true)
	}
}

// GetDelayBeforeRound returns the time until it is next leadTime before a round, if the node's rounds are aligned.
// Work that precedes a proposal need not run more often.
func (g *Group) GetDelayBeforeRound(leadTime time.Duration) (delay time.Duration, isAligned bool) {
	return g.host.loop.pacer.getDelayBeforeRound(leadTime)
}

func (p *pacer) getDelayBeforeRound(leadTime time.Duration) (delay time.Duration, isAligned bool) {
	period := time.Duration(p.alignedPeriod.Load())
	if period == 0 {
		return 0, false
	}
	// Only the phase depends on the wall clock, so that may jump.
	return period - time.Duration(time.Now().Add(leadTime).UnixNano())%period, true
}

func (l *loop) handleRoundTimer() {
	l.setRoundScheduled(false)
	l.pacer.hasTimerFired = true
}

func (l *loop) setRoundScheduled(isScheduled bool) {
	l.mutex.Lock()
	l.isRoundScheduled = isScheduled
	l.mutex.Unlock()
}

// admitRequests lets the queued proposals and reads through as soon as Raft can take them.
func (r *replica) admitRequests() {
	r.mayPropose, r.mayRead = true, true
	r.markDirty()
}
