package handoff

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	maxAttemptCount = 4
	// maxBatchShardCount bounds the shards that are fenced together. The work under a fence grows with their number,
	// and its timeout does not.
	maxBatchShardCount = 64
	// retryDelay lets the writes that an aborted fence held go through before the next fence.
	retryDelay = 500 * time.Millisecond
)

var errNotAttempted = errors.New("it was not fenced, because the shards before it could not be moved")

// Request describes a cutover or a rollback.
type Request struct {
	// Shards is the shards to move. Empty means all.
	Shards []int
	// ToShards is true for a cutover and false for a rollback.
	ToShards bool
	// DryRun stops after the precheck.
	DryRun bool
	// IsPoll marks a dry run that is repeated often, for which a Checker may reuse recent results.
	IsPoll bool
	// RelaxConstraints lets a cutover give up the constraints that cannot hold across shards.
	RelaxConstraints bool
	// MayHoldWrites lets a rollback slow the writes of shards that the total table cannot keep up with.
	MayHoldWrites bool
	// CommandGeneration is at least the generation of each command before the verify on which a cutover relies.
	CommandGeneration uint64
	// CheckReverseStreams returns nil if a running reader feeds the old write side of each of shards from the new one's
	// log. A stored cursor shows only that a reader once did. It is nil for a caller that runs the readers itself.
	CheckReverseStreams func(ctx context.Context, shards []int) error

	// isOverloaded keeps a precheck from waiting for the new owner, because writes add to its backlog meanwhile.
	isOverloaded bool
}

// Result describes what Run did.
type Result struct {
	// Shards has an entry for each requested shard, in order.
	Shards []ShardResult `json:"shards"`
	// MaxStall is the longest Stall.
	MaxStall time.Duration `json:"max_stall"`
	// StepEnds has the times within the stall at which the last shard was fenced, confirmed, released and opened.
	StepEnds [4]time.Duration `json:"-"`
}

// ShardResult describes one shard's handoff.
type ShardResult struct {
	Shard int `json:"shard"`
	// Epoch is the shard's last known epoch, or 0 if its precheck failed.
	Epoch uint32 `json:"epoch"`
	// IsMoved means that the write side changed, or would in a dry run. It is false for a shard that was already there.
	IsMoved bool `json:"is_moved"`
	// Stall is the longest time from sending a fence until a side was open again. It bounds the time that writes were held.
	Stall        time.Duration `json:"stall"`
	AttemptCount int           `json:"attempt_count"`
	// Error says why the shard is not known to be on the requested side.
	Error string `json:"error,omitempty"`
}

// Preparer is a total table that has work to do before either side is fenced. That work is not part of the stall.
type Preparer interface {
	// PrepareHandoff precedes each attempt to end the epochs of owners.
	PrepareHandoff(ctx context.Context, owners ...change.Ownership) error
}

// prepareTransfers sets the err of the transfers that are about to fence, if their preparation fails, and returns it.
func prepareTransfers(ctx context.Context, topology *change.Topology, transfers []*transfer) error {
	transfers = slices.DeleteFunc(slices.Clone(transfers), func(t *transfer) bool { return t.err != nil || t.phase != phaseFence })
	preparer, isPreparer := topology.Total.(Preparer)
	if !isPreparer || len(transfers) == 0 {
		return nil
	}
	var owners []change.Ownership
	for _, transfer := range transfers {
		owners = append(owners, transfer.owner)
	}
	err := preparer.PrepareHandoff(ctx, owners...)
	for _, transfer := range transfers {
		transfer.err = err
	}
	return err
}

// transfer is the progress of one requested shard.
type transfer struct {
	machine
	result *ShardResult
	err    error
	// commandGeneration is that of the Request.
	commandGeneration uint64
	// stepEnds has, by phase, the time from the start of an attempt to the end of that phase's call.
	stepEnds [phaseDone]time.Duration
}

// Run moves the write side of the requested shards. If one of them fails the precheck, it returns Refused and has touched
// none, except as request.MayHoldWrites allows.
// If some shards are still not moved after several attempts, it returns Unavailable, and the Result says which.
// Repeating a request is harmless.
func Run(ctx context.Context, topology *change.Topology, request Request) (Result, error) {
	result, err := moveShards(ctx, topology, request)
	if request.ToShards && request.RelaxConstraints && !request.DryRun {
		err = endCutover(ctx, topology, result, err)
	}
	return result, err
}

func moveShards(ctx context.Context, topology *change.Topology, request Request) (Result, error) {
	shards, err := request.listShards(len(topology.Shards))
	if err != nil {
		return Result{}, err
	}
	result := Result{Shards: make([]ShardResult, len(shards))}
	transfers := make([]*transfer, len(shards))
	for i, shard := range shards {
		result.Shards[i].Shard = shard
		transfers[i] = &transfer{result: &result.Shards[i], commandGeneration: request.CommandGeneration}
	}

	err = moveTransfers(ctx, topology, transfers, request)
	for _, transfer := range transfers {
		result.MaxStall = max(result.MaxStall, transfer.result.Stall)
		for index, step := range []phase{phaseFence, phaseConfirm, phaseRelease, phaseDeliver} {
			result.StepEnds[index] = max(result.StepEnds[index], transfer.stepEnds[step])
		}
	}
	return result, err
}

func moveTransfers(ctx context.Context, topology *change.Topology, transfers []*transfer, request Request) error {
	precheck(ctx, topology, transfers, request)
	if request.MayHoldWrites && !request.ToShards && !request.DryRun {
		catchUpTotal(ctx, topology, transfers, request)
	}
	recordEpochs(transfers)
	if err := summarizeErrors(transfers, failure.Refused, "cannot be moved now"); err != nil {
		return err
	}
	if err := checkConditions(ctx, topology, transfers, request); err != nil {
		return err
	}
	pending := slices.DeleteFunc(slices.Clone(transfers), func(t *transfer) bool { return t.phase == phaseDone })
	if request.DryRun {
		for _, transfer := range pending {
			transfer.result.IsMoved = true
		}
		return nil
	}
	return summarizeErrors(transfers, moveInBatches(ctx, topology, pending, request), "did not complete the handoff")
}

// moveInBatches stops at a batch that moves no shard, because its cause would stall the writes of the others too.
// It returns the code for the shards that it has not moved.
func moveInBatches(ctx context.Context, topology *change.Topology, transfers []*transfer, request Request) failure.Code {
	isStopped, code := false, failure.Unavailable
	for batch := range slices.Chunk(transfers, maxBatchShardCount) {
		if isStopped {
			for _, transfer := range batch {
				transfer.err = errNotAttempted
			}
			continue
		}
		if !moveBatch(ctx, topology, slices.Clone(batch), request) {
			code = failure.Refused
		}
		isStopped = code == failure.Refused || !slices.ContainsFunc(batch, func(t *transfer) bool { return t.result.IsMoved })
	}
	return code
}

// moveBatch returns false if the Checker refuses another attempt.
func moveBatch(ctx context.Context, topology *change.Topology, pending []*transfer, request Request) (isAllowed bool) {
	for attemptCount := 1; prepareTransfers(ctx, topology, pending) == nil; attemptCount++ {
		pending = moveOnce(ctx, topology, pending)
		if len(pending) == 0 || attemptCount == maxAttemptCount || !wait.Sleep(ctx, retryDelay) {
			return true
		}
		precheck(ctx, topology, pending, request)
		if err := checkConditions(ctx, topology, pending, request); err != nil {
			for _, transfer := range pending {
				transfer.err = err
			}
			return false
		}
	}
	return true
}

// moveOnce makes one attempt, and returns pending without the transfers that it has moved.
func moveOnce(ctx context.Context, topology *change.Topology, pending []*transfer) []*transfer {
	runAttempt(ctx, topology, pending)
	recordEpochs(pending)
	return slices.DeleteFunc(pending, func(t *transfer) bool {
		t.result.IsMoved = t.err == nil
		return t.result.IsMoved
	})
}

func recordEpochs(transfers []*transfer) {
	for _, transfer := range transfers {
		transfer.result.Epoch = max(transfer.result.Epoch, transfer.owner.Epoch)
		if transfer.phase == phaseDeliver || transfer.phase == phaseDone {
			transfer.result.Epoch = transfer.getReleased().Epoch
		}
	}
}

// summarizeErrors copies each transfer's error to its result, and returns one error for all, or nil.
func summarizeErrors(transfers []*transfer, code failure.Code, summary string) error {
	var reason string
	failedCount := 0
	for _, transfer := range slices.Backward(transfers) {
		if transfer.err != nil {
			transfer.result.Error = transfer.err.Error()
			reason = fmt.Sprintf("shard %d: %v", transfer.result.Shard, transfer.err)
			failedCount++
		}
	}
	if failedCount == 0 {
		return nil
	}
	return failure.New(code, "%d of %d shards %s; %s", failedCount, len(transfers), summary, reason)
}
