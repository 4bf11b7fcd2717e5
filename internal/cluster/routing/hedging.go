package routing

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// journal/hedged-queries.md has the measurements behind these values.
const (
	minHedgeDelay, maxHedgeDelay = 20 * time.Millisecond, 500 * time.Millisecond
	// A call that outlasts the delay raises it by the first factor, and any other lowers it by the second.
	// They cancel out at the 95th percentile, or lower if calls are slow in bursts.
	hedgeDelayIncrease, hedgeDelayDecrease = 1.2, 0.99
	// Hedged requests may run for 1/hedgeBudgetDivisor of the time that the calls take, plus hedgeBurst.
	// Their number would not bound the load, because the slowest calls are often the most expensive ones.
	hedgeBudgetDivisor, hedgeBurst = 10, time.Second
)

// hedgePolicy decides when a call is repeated on a second replica. All groups share one, so that a group on a slow
// host is compared with the others.
type hedgePolicy struct {
	mutex sync.Mutex
	delay time.Duration
	// debt is the time of the hedged requests, less the budget of the calls that have ended since.
	debt time.Duration
}

func (p *hedgePolicy) getDelay() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max(p.delay, minHedgeDelay)
}

func (p *hedgePolicy) observeCall(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delay, factor := max(p.delay, minHedgeDelay), hedgeDelayDecrease
	if duration > delay {
		factor = hedgeDelayIncrease
	}
	p.delay = min(time.Duration(factor*float64(delay)), maxHedgeDelay)
	p.debt = max(p.debt-duration/hedgeBudgetDivisor, 0)
}

// runWithinBudget calls request unless the budget is exhausted. It reserves estimate while request runs.
func (p *hedgePolicy) runWithinBudget(estimate time.Duration, request func()) {
	p.mutex.Lock()
	if p.debt >= hedgeBurst {
		p.mutex.Unlock()
		return
	}
	p.debt += estimate
	p.mutex.Unlock()
	start := time.Now()
	request()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.debt = max(p.debt+time.Since(start)-estimate, 0)
}

// CallHedged is Call for a read that every replica serves linearizably. If the answer is late, it sends the request to
// a second replica too. The first result cancels the other request, and later calls start at the replica that sent it.
// body must not change afterwards.
func (r *Router) CallHedged(ctx context.Context, group uint32, method string, body []byte) ([]byte, error) {
	return r.retryHedged(ctx, group, func(ctx context.Context, address string) ([]byte, error) {
		return r.pool.Call(ctx, address, group, method, body)
	})
}

func (r *Router) retryHedged(
	ctx context.Context, group uint32, attempt func(ctx context.Context, address string) ([]byte, error),
) (result []byte, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		address string
		result  []byte
	}
	start, delay, firstAddress := time.Now(), r.hedging.getDelay(), r.GetLeader(group)
	hedgedAnswer := make(chan answer, 1)
	timer := time.AfterFunc(delay, func() {
		others := slices.DeleteFunc(slices.Clone(r.Replicas(group)), func(replica Replica) bool {
			return replica.Address == firstAddress
		})
		if len(others) == 0 {
			return
		}
		r.hedging.runWithinBudget(delay, func() {
			// An error is ignored, because Retry goes on.
			address := others[rand.N(len(others))].Address
			if result, err := attempt(ctx, address); err == nil {
				hedgedAnswer <- answer{address, result}
				cancel()
			}
		})
	})
	defer timer.Stop()

	_, err = r.Retry(ctx, group, func(address string) (err error) {
		result, err = attempt(ctx, address)
		return err
	})
	if err != nil {
		select {
		case hedged := <-hedgedAnswer:
			r.leaders.Store(group, hedged.address)
			result = hedged.result
		default:
			return nil, err
		}
	}
	r.hedging.observeCall(time.Since(start))
	return result, nil
}
