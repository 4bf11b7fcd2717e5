package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	maxHealthyDelay = 2 * time.Millisecond
	maxFaultDelay   = 2 * time.Second
	// serverTimeout ends a request that waits at a store after its caller has gone.
	serverTimeout = 15 * time.Second
)

// gate blocks callers until a point in virtual time.
type gate struct{ opensAt atomic.Int64 }

func (g *gate) closeFor(duration time.Duration) {
	g.opensAt.Store(max(g.opensAt.Load(), time.Now().Add(duration).UnixNano()))
}

func (g *gate) getRemaining() time.Duration {
	return time.Duration(g.opensAt.Load() - time.Now().UnixNano())
}

// wait adds jitter after the gate opens, so that the waiters resume in an order that the seed determines.
func (g *gate) wait(ctx context.Context, jitter time.Duration) {
	for g.getRemaining() > 0 && wait.Sleep(ctx, g.getRemaining()+jitter) {
	}
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return 1 + time.Duration(random.Int64N(int64(limit)))
}

// fate is what the network does to one call.
type fate struct {
	requestDelay, replyDelay time.Duration
	// duplicateDelay, unless 0, is when a second copy of the request arrives.
	duplicateDelay             time.Duration
	isRequestLost, isReplyLost bool
}

// drawFate depends only on the seed, the virtual time and the call, and not on the order in which goroutines run.
func (l *link) drawFate(method string, argument []byte) fate {
	w := l.world
	random := rand.New(rand.NewPCG(xxh3.HashStringSeed(method, l.nameHash)^xxh3.Hash(argument), uint64(time.Now().UnixNano())))
	drawFault := func(probability float64) bool { return !w.isHealed.Load() && random.Float64() < probability }
	drawDelay := func(probability float64) time.Duration {
		if drawFault(probability) {
			return drawDuration(random, maxFaultDelay>>random.IntN(6))
		}
		return drawDuration(random, maxHealthyDelay)
	}
	delayProbability := w.profile.delayProbability
	if method == "Commit" || method == "Repair" || method == "ReleaseLog" {
		delayProbability = w.profile.lateChunkProbability
	}
	result := fate{
		requestDelay: drawDelay(delayProbability), replyDelay: drawDelay(w.profile.delayProbability),
		isRequestLost: drawFault(w.profile.lossProbability), isReplyLost: drawFault(w.profile.lossProbability),
	}
	if drawFault(w.profile.duplicateProbability) {
		result.duplicateDelay = drawDelay(1)
	}
	return result
}

// sendRead carries a call that changes nothing, so it ends with its caller.
func sendRead[T any](ctx context.Context, l *link, method string, argument []byte, serve func(context.Context) (T, error)) (result T, err error) {
	fate := l.drawFate(method, argument)
	l.process.running.wait(ctx, fate.requestDelay)
	wait.Sleep(ctx, fate.requestDelay)
	l.node.reachable.wait(ctx, fate.requestDelay)
	if fate.isRequestLost || fate.isReplyLost {
		return result, failure.New(failure.Unavailable, "the simulation dropped %s", method)
	}
	result, err = serve(ctx)
	wait.Sleep(ctx, fate.replyDelay)
	l.process.running.wait(ctx, fate.replyDelay)
	if ctx.Err() != nil {
		err = ctx.Err()
	}
	return result, err
}

// sendWrite carries a call that takes effect whenever it arrives, even after its caller has timed out or crashed.
func sendWrite[T any](ctx context.Context, l *link, method string, argument []byte, serve func(context.Context) (T, error)) (T, error) {
	type reply struct {
		result T
		err    error
	}
	var none T
	w, fate := l.world, l.drawFate(method, argument)
	l.process.running.wait(ctx, fate.requestDelay)
	if ctx.Err() != nil {
		return none, ctx.Err()
	}
	replies := make(chan reply, 2)
	deliver := func(delay time.Duration, isDuplicate bool) {
		serverContext, cancel := context.WithTimeout(w.context, serverTimeout)
		defer cancel()
		wait.Sleep(serverContext, delay)
		l.node.reachable.wait(serverContext, fate.requestDelay)
		result, err := serve(serverContext)
		w.trace(func() string {
			return fmt.Sprintf("%s -> %s: %s, delay %s, duplicate %t: %v, error %v", l.process.name, l.node.name, method, delay, isDuplicate, result, err)
		})
		w.observe(l.node)
		if fate.isReplyLost {
			result, err = none, failure.New(failure.OutcomeUnknown, "the simulation dropped the reply to %s", method)
		}
		if !isDuplicate && wait.Sleep(w.context, fate.replyDelay) {
			replies <- reply{result, err}
		}
	}
	if fate.isRequestLost {
		wait.Sleep(ctx, fate.requestDelay)
		return none, failure.New(failure.Unavailable, "the simulation dropped %s", method)
	}
	w.goroutines.Go(func() { deliver(fate.requestDelay, false) })
	if fate.duplicateDelay > 0 {
		w.count("duplicated request")
		w.goroutines.Go(func() { deliver(fate.duplicateDelay, true) })
	}
	select {
	case reply := <-replies:
		l.process.running.wait(ctx, fate.replyDelay)
		if failure.Is(reply.err, failure.BelowFloor) || failure.Is(reply.err, failure.Superseded) {
			w.count(method + " rejected as outdated")
		}
		return reply.result, reply.err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}
