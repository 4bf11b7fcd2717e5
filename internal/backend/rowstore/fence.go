package rowstore

import (
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const (
	// holdTimeout is how long a request waits for a fence to resolve.
	holdTimeout = 1500 * time.Millisecond
	// maxHeldBytes bounds the requests that the total table holds. Each counts as its size plus heldOverheadBytes.
	maxHeldBytes      = 128 << 20
	heldOverheadBytes = 256
	fencePollInterval = 20 * time.Millisecond
)

// heldRequest is a request that waits for its shard's fence to resolve.
type heldRequest struct {
	shard     int
	byteCount int64
	deadline  time.Time
	// needsLeader makes the request resume when the replica is no longer the leader.
	needsLeader bool
	// resume must not block.
	resume func()
}

// fenceTracker is a replica's state for the unresolved fences.
type fenceTracker struct {
	table *table

	mutex     sync.Mutex
	held      []heldRequest
	heldBytes int64
	// requestedAt is when this replica was last asked to fence each shard.
	requestedAt  map[int]time.Time
	isSupervised bool
	// fenced is closed when isSupervised becomes true. It is nil until sleepUnlessFenced needs it.
	fenced chan struct{}
}

// sleepUnlessFenced returns after duration, or as soon as there is a fence.
func (f *fenceTracker) sleepUnlessFenced(duration time.Duration) {
	f.mutex.Lock()
	if f.fenced == nil {
		f.fenced = make(chan struct{})
	}
	fenced, isFenced := f.fenced, f.isSupervised
	f.mutex.Unlock()
	if !isFenced {
		select {
		case <-fenced:
		case <-time.After(duration):
		}
	}
}

// holdRequest calls request.resume when the fence has resolved or the deadline has passed.
// It returns false, and does not call it, if the deadline has passed already or too many requests are held.
func (f *fenceTracker) holdRequest(request heldRequest) bool {
	request.byteCount += heldOverheadBytes
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case f.table.isClosed.Load(), time.Now().After(request.deadline), f.heldBytes+request.byteCount > f.table.scaleToShards(maxHeldBytes, maxHeldBytes/8):
		return false
	case !f.table.view.Load().state.FindShard(request.shard).IsUnresolved():
		go request.resume()
	default:
		f.held, f.heldBytes = append(f.held, request), f.heldBytes+request.byteCount
	}
	return true
}

// updateFences resumes the requests whose fences have resolved, and starts to supervise the others. It follows a new view.
func (f *fenceTracker) updateFences() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.resumeRequests(true) && !f.isSupervised {
		f.isSupervised = true
		if f.fenced != nil {
			close(f.fenced)
			f.fenced = nil
		}
		go f.superviseFences()
	}
}

// resumeRequests resumes the requests that need not wait any longer, and reports whether a fence remains.
// The caller holds the tracker's mutex.
func (f *fenceTracker) resumeRequests(isLeader bool) bool {
	state, now, isClosed := &f.table.view.Load().state, time.Now(), f.table.isClosed.Load()
	var resumed []func()
	f.held = slices.DeleteFunc(f.held, func(request heldRequest) bool {
		if state.FindShard(request.shard).IsUnresolved() && now.Before(request.deadline) && (isLeader || !request.needsLeader) && !isClosed {
			return false
		}
		resumed, f.heldBytes = append(resumed, request.resume), f.heldBytes-request.byteCount
		return true
	})
	if len(resumed) > 0 {
		go func() {
			for _, resume := range resumed {
				resume()
			}
		}()
	}
	return !isClosed && slices.ContainsFunc(state.Shards, func(shard change.ShardState) bool { return shard.IsUnresolved() })
}

// noteFenceRequests starts the timeout of each shard that steps are about to fence.
func (f *fenceTracker) noteFenceRequests(steps handoffList, current *view) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.requestedAt == nil {
		f.requestedAt = map[int]time.Time{}
	}
	for _, step := range steps {
		if shard := current.state.FindShard(step.Shard); step.Kind == change.RecordFence && shard != nil && shard.Fence == 0 {
			f.requestedAt[step.Shard] = time.Now()
		}
	}
}

// superviseFences runs while there is a fence. The leader aborts one after change.FenceTimeout (R9). A new leader aborts
// at once a fence that its predecessor proposed, because the election has already used up the time.
func (f *fenceTracker) superviseFences() {
	for {
		time.Sleep(fencePollInterval)
		isLeader := f.table.group.IsLeader()
		f.mutex.Lock()
		if f.isSupervised = f.resumeRequests(isLeader); !f.isSupervised {
			f.mutex.Unlock()
			return
		}
		var aborts handoffList
		state := &f.table.view.Load().state
		for i := range state.Shards {
			shard := &state.Shards[i]
			mayAbort := shard.Fence != 0 && state.Owns(shard) && !shard.Recovery.IsUnconfirmed
			if mayAbort && time.Since(f.requestedAt[shard.Shard]) >= change.FenceTimeout {
				aborts = append(aborts, change.Handoff{Kind: change.RecordAbort, Ownership: shard.Ownership})
			}
		}
		f.mutex.Unlock()
		if isLeader && len(aborts) > 0 {
			f.table.proposeUnchecked(commandHandoff, &aborts)
		}
	}
}
