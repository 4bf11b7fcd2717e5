package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// immediateRedirectCount redirects are followed without delay. More mean that
	// the two sides disagree because a release is still in the stream.
	immediateRedirectCount = 2
	minRedirectDelay       = time.Millisecond
	maxRedirectDelay       = 20 * time.Millisecond
	// probeDelay is how long the cached side may fail before the other side is asked whether it owns the shard.
	probeDelay   = 300 * time.Millisecond
	probeTimeout = time.Second
)

// ownerCache is the last known write side of a shard. It is only a hint:
// a store checks ownership when it applies a write.
type ownerCache struct {
	isOnShard atomic.Bool
	isProbing atomic.Bool
	// sessions and window are for the shard's single-row writes.
	sessions sessionPool
	window   sendWindow

	abandoned abandonedWrites
}

var (
	errOwnerChanged      = failure.New(failure.WrongOwner, "the shard's write side has changed")
	errRequestSuperseded = failure.New(failure.Superseded, "the store has received a later request of the session")
)

func selectGroup(shard int, isOnShard bool) uint32 {
	if isOnShard {
		return routing.ShardGroup(shard)
	}
	return routing.TotalGroup
}

// ownerReply is the result of callOwner.
type ownerReply struct {
	body      []byte
	isOnShard bool
	// isUnknown means that an attempt may have been applied, whatever the error is.
	isUnknown bool
}

// callOwner sends an idempotent request to the write side of shard, to which key belongs.
func (c *Client) callOwner(ctx context.Context, shard int, key []byte, method string, body []byte) (ownerReply, error) {
	return c.callOwnerInWindow(ctx, shard, key, method, body, nil)
}

// callOwnerInWindow is callOwner that reports each failed attempt to slot, unless that is nil.
func (c *Client) callOwnerInWindow(
	ctx context.Context, shard int, key []byte, method string, body []byte, slot *windowSlot,
) (reply ownerReply, err error) {
	owner := &c.owners[shard]
	backoff := wait.Backoff{MinDelay: minRedirectDelay, MaxDelay: maxRedirectDelay}
	for redirectCount := 0; ; redirectCount++ {
		reply.isOnShard = owner.isOnShard.Load()
		started := time.Now()
		var isUnknown bool
		group := selectGroup(shard, reply.isOnShard)
		isUnknown, err = c.router.Retry(ctx, group, func(address string) (err error) {
			if owner.isOnShard.Load() != reply.isOnShard {
				return errOwnerChanged
			}
			reply.body, err = c.router.Pool().Call(ctx, address, group, method, body)
			if change.IsRequestSuperseded(err) {
				return errRequestSuperseded
			}
			// A caller that gives up on a locked row is no sign that the store is failing.
			if slot != nil && failure.IsTransient(err) && ctx.Err() == nil {
				slot.recordFailure(err)
			}
			if failure.IsTransient(err) && !failure.Is(err, failure.Overloaded) && time.Since(started) > probeDelay {
				c.startProbe(shard, key, !reply.isOnShard)
			}
			return err
		})
		reply.isUnknown = reply.isUnknown || isUnknown
		if !failure.Is(err, failure.WrongOwner) {
			return reply, err
		}
		if epoch := failure.From(err).Epoch; epoch != 0 {
			owner.isOnShard.Store(change.OwnerLog(shard, epoch) != change.TotalLog)
		}
		if redirectCount >= immediateRedirectCount && !backoff.Sleep(ctx) {
			return reply, fmt.Errorf("neither side accepted the request for shard %d in time: %w", shard, err)
		}
	}
}

// startProbe asks one side in the background whether it owns shard. Without it,
// a client that missed a handoff would depend on a former owner that is down.
func (c *Client) startProbe(shard int, key []byte, isOnShard bool) {
	owner := &c.owners[shard]
	if !owner.isProbing.CompareAndSwap(false, true) {
		return
	}
	request := wire.Marshal(&change.Read{Key: key, OwnerOnly: true})
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		defer cancel()
		if _, err := c.router.Call(ctx, selectGroup(shard, isOnShard), change.MethodRead, request); err == nil {
			owner.isOnShard.Store(isOnShard)
		}
		<-ctx.Done() // at most one probe per probeTimeout
		owner.isProbing.Store(false)
	}()
}

// Location is where the rows of one shard key are written.
type Location struct {
	Shard int
	// WriteSide is Total or Shards. A handoff can change it at any time.
	WriteSide Copy
}

// Locate returns the shard of a shard key value, and asks the stores for its current write side.
func (c *Client) Locate(ctx context.Context, shardKey any) (Location, error) {
	builder := c.schema.NewRowBuilder()
	// Ownership is per shard, so any key with this shard key serves.
	for _, index := range c.schema.KeyColumns() {
		builder.SetCell(index, c.schema.Columns()[index].Type.NewZeroCell())
	}
	if err := builder.SetValue(c.schema.ShardKeyColumn(), shardKey); err != nil {
		return Location{}, newInvalidError(err)
	}
	key, err := builder.AppendKey(nil)
	if err != nil {
		return Location{}, newInvalidError(err)
	}
	ctx, cancel := c.limitDuration(ctx)
	defer cancel()
	location := Location{Shard: c.schema.ComputeShard(key, c.ShardCount()), WriteSide: Total}
	reply, err := c.callOwner(ctx, location.Shard, key, change.MethodRead, wire.Marshal(&change.Read{Key: key, OwnerOnly: true}))
	if err != nil {
		return Location{}, classifyReadError(ctx, err)
	}
	if reply.isOnShard {
		location.WriteSide = Shards
	}
	return location, nil
}
