package rowstore

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// remote is the client side of one row store group. It implements change.Store.
type remote struct {
	router *routing.Router
	group  uint32
	schema *schema.Schema
	// generation is the store's, as last seen. A chunk that was built for another one has to be read again.
	generation atomic.Uint32
	// observed says for which rows Apply may send a patch.
	observed atomic.Pointer[observedState]
	// scanCount spreads scans over the followers. It starts at random, so that the splitters do not all choose the same one.
	scanCount atomic.Uint32
	// lastChunkBytes sizes the next chunk's buffer.
	lastChunkBytes atomic.Int64
	// leaderCheckTime is when getLeader last asked for the leader, in Unix nanoseconds.
	leaderCheckTime atomic.Int64
}

// NewRemote returns the total table or a shard, as reached through router.
func NewRemote(router *routing.Router, log change.LogID, rowSchema *schema.Schema) change.Store {
	r := &remote{router: router, group: routing.LogGroup(log), schema: rowSchema}
	r.scanCount.Store(rand.Uint32())
	return r
}

// propose commits a command, and decodes its result into result unless that is nil.
func (r *remote) propose(ctx context.Context, kind commandKind, message, result wire.Message) error {
	out := bufferPool.Get().(*wire.Writer)
	defer bufferPool.Put(out)
	out.Buffer = append(out.Buffer[:0], byte(kind))
	message.Encode(out)
	command := out.Buffer
	if kind == commandBatch {
		compressed := bufferPool.Get().(*wire.Writer)
		defer bufferPool.Put(compressed)
		command = compressCommand(compressed, command, commandCompressedBatch)
	}
	body, err := r.router.Call(ctx, r.group, methodPropose, command)
	if err != nil || result == nil {
		return err
	}
	return wire.Unmarshal(body, result)
}

// proposeAfter is propose once the store has passed snapshots.
func (r *remote) proposeAfter(ctx context.Context, snapshots []change.Snapshot, kind commandKind, message wire.Message) error {
	if _, err := r.WaitState(ctx, change.ListTargets(snapshots)); err != nil {
		return err
	}
	return r.propose(ctx, kind, message, nil)
}

func (r *remote) GetState(ctx context.Context) (*change.State, error) { return r.WaitState(ctx, nil) }

func (r *remote) WaitState(ctx context.Context, targets []change.ShardVersion) (*change.State, error) {
	request := wire.Marshal((*versionList)(&targets))
	for {
		body, err := r.router.Call(ctx, r.group, methodWaitState, request)
		if err != nil {
			return nil, err
		}
		var reply stateReply
		if err := wire.Unmarshal(body, &reply); err != nil {
			return nil, err
		}
		r.generation.Store(reply.generation)
		r.observed.Store(&observedState{state: reply.state.Clone(), at: time.Now()})
		for _, target := range targets {
			if reply.state.FindShard(target.Shard) == nil {
				return nil, newForeignShardError(r.group, target.Shard)
			}
		}
		if reply.state.HasPassed(targets...) {
			return &reply.state, nil
		}
	}
}

func (r *remote) GetStatistics(ctx context.Context) (statistics change.Statistics, err error) {
	body, err := r.router.Call(ctx, r.group, methodStatistics, nil)
	if err == nil {
		err = json.Unmarshal(body, &statistics)
	}
	return statistics, err
}

func (r *remote) Join(ctx context.Context, join *change.Join) (result change.BatchResult, err error) {
	err = r.propose(ctx, commandJoin, join, &result)
	return result, err
}

func (r *remote) Repair(ctx context.Context, patch *change.Patch) error {
	return r.proposeAfter(ctx, patch.Snapshots, commandPatch, patch)
}

func (r *remote) Reset(ctx context.Context, reset *change.Reset) error {
	if err := r.propose(ctx, commandReset, reset, nil); err != nil {
		return err
	}
	_, err := r.GetState(ctx)
	return err
}

func (r *remote) AddReceipts(ctx context.Context, page *change.ReceiptPage) error {
	return r.proposeAfter(ctx, page.Snapshots, commandReceipts, page)
}

func (r *remote) Handoff(ctx context.Context, steps []change.Handoff) ([]change.Ownership, error) {
	var owners ownershipList
	err := r.propose(ctx, commandHandoff, (*handoffList)(&steps), &owners)
	return owners, err
}

func (r *remote) DeliverRelease(ctx context.Context, released []change.Ownership) error {
	return r.propose(ctx, commandRelease, (*ownershipList)(&released), nil)
}

func (r *remote) Retain(ctx context.Context, position uint64) error {
	return r.propose(ctx, commandHold, (*number)(&position), nil)
}

func (r *remote) ReleaseLog(ctx context.Context) error { return r.Retain(ctx, noHold) }

func (r *remote) HasRowVersions() bool { return true }

// DecodeHandoffRequest returns the steps of an RPC that Store.Handoff sent, or nil for any other RPC.
// Fault injection uses it to stop a handoff at a chosen step.
func DecodeHandoffRequest(method, body []byte) []change.Handoff {
	var steps handoffList
	if string(method) != methodPropose || len(body) == 0 || commandKind(body[0]) != commandHandoff || wire.Unmarshal(body[1:], &steps) != nil {
		return nil
	}
	return steps
}
