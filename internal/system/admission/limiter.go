package admission

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

type resource int

const (
	// resourceTime is in seconds of Work.Run. The others are in bytes.
	resourceTime resource = iota
	resourceDiskWrite
	resourceNetwork
	resourceCount
)

var resourceNames = [resourceCount]string{"slot_seconds", "disk_write_bytes", "network_bytes"}

// minRates is what each class gets per second under any congestion.
var minRates = [resourceCount][classCount]float64{
	resourceTime:      {Bulk: 0.02, Urgent: 0.5, Compaction: 1},
	resourceDiskWrite: {Bulk: 2 << 20, Urgent: 32 << 20, Compaction: 64 << 20},
	resourceNetwork:   {Bulk: 2 << 20, Urgent: 32 << 20, Compaction: 32 << 20},
}

// minCeilings is, for each slot of a node, what it always gets back between two episodes of congestion.
var minCeilings = [resourceCount]float64{resourceTime: 0.06, resourceDiskWrite: 10 << 20, resourceNetwork: 10 << 20}

const (
	// burstDuration is how much unused rate a limiter saves up. It covers a timer that fires late.
	burstDuration = 4 * time.Millisecond
	// recheckInterval is how soon a waiter notices a higher rate.
	recheckInterval = 10 * time.Millisecond

	// Each episode of congestion multiplies the ceiling by decreaseFactor. The nth interval without congestion raises
	// it by n times increaseStep, so it stays near the rate that was too high for a while, and then rises fast.
	decreaseFactor = 0.8
	increaseStep   = 0.002
	// maxPressure bounds the effect of one interval.
	maxPressure = 4
	// The recent use is a peak that decays by useDecay per interval. It outlasts the gaps between a node's tasks, so
	// that the next one does not start without a limit.
	useDecay = 0.99
	// Up to negligibleFactor times the least Bulk rate for each slot, work has no measurable effect on the application.
	negligibleFactor = 2.5
	// A queue that background work has caused drains within drainIntervalCount intervals at the least rate.
	// Longer congestion has another cause, and the rate returns to the least ceiling.
	drainIntervalCount = int(2 * time.Second / adjustInterval)
)

// limiter is a token bucket for one resource. It knows nothing of the resource's capacity: it is unlimited until
// there is congestion, and then starts from the measured use.
type limiter struct {
	minRates                   [classCount]float64
	minCeiling, negligibleRate float64
	// turns has a mutex per class, whose waiters are served in order.
	turns [classCount]chan struct{}

	mutex sync.Mutex
	// ceiling is the estimate of the highest harmless rate. rate falls far below it while congestion lasts, so that
	// the queues drain, and then doubles per interval. Both soon overflow to infinity without congestion.
	rate, ceiling float64
	// debt is what was admitted beyond rate, as of debtTime. It is negative after a pause.
	debt     float64
	debtTime time.Time
	// paidTimes has when the last tryCharge of each class is paid at its least rate.
	paidTimes [classCount]time.Time
	// intervalUse is since the last call of adjust, and totalUse since the start.
	intervalUse                      [classCount]float64
	totalUse, recentUse              float64
	congestedCount, uncongestedCount int
}

func newLimiter(limited resource, slotCount int) *limiter {
	l := &limiter{minRates: minRates[limited], rate: math.Inf(1), ceiling: math.Inf(1), uncongestedCount: 1}
	l.minCeiling = minCeilings[limited] * float64(slotCount)
	l.negligibleRate = negligibleFactor * l.minRates[Bulk] * float64(slotCount)
	for class := range l.turns {
		l.turns[class] = make(chan struct{}, 1)
	}
	return l
}

// charge waits until the earlier charges are paid, or for as long as they take at the least rate of class.
func (l *limiter) charge(ctx context.Context, class Class, cost float64) error {
	select {
	case l.turns[class] <- struct{}{}:
		defer func() { <-l.turns[class] }()
	case <-ctx.Done():
		return ctx.Err()
	}
	debt, rate := l.getDebt()
	deadline := time.Now().Add(convertSeconds(debt / l.minRates[class]))
	for ; debt > 0 && time.Now().Before(deadline); debt, rate = l.getDebt() {
		if !wait.Sleep(ctx, min(convertSeconds(debt/rate)+time.Microsecond, time.Until(deadline), recheckInterval)) {
			return ctx.Err()
		}
	}
	l.mutex.Lock()
	// What is left of the debt has been paid at the least rate.
	l.debt = min(l.debt, 0)
	l.mutex.Unlock()
	l.addDebt(class, cost)
	return ctx.Err()
}

// tryCharge is charge that reports false instead of waiting.
func (l *limiter) tryCharge(class Class, cost float64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.payDebtLocked(); l.debt > 0 && l.debtTime.Before(l.paidTimes[class]) {
		return false
	}
	l.paidTimes[class] = l.debtTime.Add(convertSeconds(cost / l.minRates[class]))
	l.debt = min(l.debt, 0) + cost
	l.intervalUse[class] += cost
	return true
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// addDebt charges cost without waiting.
func (l *limiter) addDebt(class Class, cost float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.payDebtLocked()
	l.debt += cost
	l.intervalUse[class] += cost
}

func (l *limiter) getDebt() (debt, rate float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.payDebtLocked()
	return l.debt, l.rate
}

func (l *limiter) payDebtLocked() {
	now := time.Now()
	if math.IsInf(l.rate, 1) {
		l.debt = 0
	} else {
		l.debt = max(l.debt-l.rate*now.Sub(l.debtTime).Seconds(), -l.rate*burstDuration.Seconds())
	}
	l.debtTime = now
}

// adjust sets the rate after an interval of the given length, and returns the activity in that interval.
func (l *limiter) adjust(pressure float64, elapsed time.Duration) Activity {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.payDebtLocked()
	jobUse := l.intervalUse[Bulk] + l.intervalUse[Urgent]
	use := jobUse + l.intervalUse[Compaction]
	l.intervalUse, l.totalUse = [classCount]float64{}, l.totalUse+use
	l.recentUse = max(use/elapsed.Seconds(), l.recentUse*useDecay)

	activity := Busy
	if jobUse == 0 && len(l.turns[Bulk])+len(l.turns[Urgent]) == 0 {
		activity = Idle
	} else if min(jobUse/elapsed.Seconds(), l.rate) <= l.negligibleRate {
		activity = Throttled
	}
	if pressure > 1 {
		l.decreaseLocked(min(pressure, maxPressure))
	} else {
		l.increaseLocked()
	}
	return activity
}

func (l *limiter) decreaseLocked(pressure float64) {
	if l.uncongestedCount > 0 && l.recentUse > l.minRates[Bulk] {
		l.ceiling = max(decreaseFactor*min(l.ceiling, l.recentUse), l.minCeiling)
	}
	l.rate = max(min(decreaseFactor*l.rate, l.ceiling, l.recentUse)/(pressure*pressure), l.minRates[Bulk])
	if l.congestedCount, l.uncongestedCount = l.congestedCount+1, 0; l.congestedCount > drainIntervalCount {
		l.rate = l.minCeiling
	}
}

func (l *limiter) increaseLocked() {
	l.congestedCount, l.uncongestedCount = 0, l.uncongestedCount+1
	l.ceiling *= 1 + increaseStep*float64(l.uncongestedCount)
	l.rate = min(2*l.rate, l.ceiling)
}
