package replication

import "time"

// A round of replication costs each replica a sync, several system calls and
// several thread wake-ups, however few commands it carries. A busy node
// therefore starts rounds at an interval that grows with its request rate. An
// idle node starts one at once. See journal/replication-cpu.md.
const (
	maxRoundInterval = 3 * time.Millisecond
	// Rounds are not paced up to unpacedRate requests per second, and fully from pacedRate on.
	unpacedRate = 2_000
	pacedRate   = 10_000
	// busyTicks is how long a node counts as busy after a tick above unpacedRate.
	busyTicks = 4 * electionTicks
)

// pacer is the loop's state for spacing rounds.
type pacer struct {
	timer    *time.Timer
	interval time.Duration
	// requestCount counts the commands and reads submitted in this tick.
	requestCount int
	// remainingBusyTicks counts down from busyTicks.
	remainingBusyTicks int
	// waiting has the replicas whose queued requests wait for the next round.
	waiting []*replica
}

// updateInterval is called once per tick.
func (p *pacer) updateInterval() {
	rate := p.requestCount * int(time.Second/tickInterval)
	p.interval = maxRoundInterval * time.Duration(min(max(rate, unpacedRate), pacedRate)-unpacedRate) / (pacedRate - unpacedRate)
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
	if l.isRoundScheduled || len(p.waiting) == 0 {
		return
	}
	for _, r := range p.waiting {
		r.admitRequests()
	}
	p.waiting = clearSlice(p.waiting)
	if p.interval > 0 {
		p.timer.Reset(p.interval)
		l.setRoundScheduled(true)
	}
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
