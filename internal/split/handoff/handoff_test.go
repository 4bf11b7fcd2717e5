package handoff

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// instant is a timeout that only an open write side meets.
const instant = time.Microsecond

func TestAllShardsMoveInAFewRounds(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.startSplit()
		for epoch := uint32(2); epoch <= 5; epoch++ {
			f.probes["total"].callCount.Store(0)
			result := f.run(Request{ToShards: epoch%2 == 0})
			if callCount := f.probes["total"].callCount.Load(); callCount > 5 || result.MaxStall == 0 || result.MaxStall > 5*commitLatency {
				f.Errorf("epoch %d took %d calls to the total table and a stall of %s", epoch, callCount, result.MaxStall)
			}
			for shard, moved := range result.Shards {
				if !moved.IsMoved || moved.Epoch != epoch || moved.AttemptCount != 1 || f.write(shard, instant) != epoch {
					f.Fatalf("shard %d is not open in epoch %d: %+v", shard, epoch, moved)
				}
			}
		}
	})
}

func TestPartialRepeatedAndDryRunRequests(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.startSplit()
		f.run(Request{Shards: []int{5, 1, 5}, ToShards: true})
		head := f.getHead(change.TotalLog)
		f.run(Request{Shards: []int{1, 5}, ToShards: true})
		result := f.run(Request{Shards: []int{1, 2}, ToShards: true, DryRun: true})
		if result.Shards[0].IsMoved || result.Shards[0].Epoch != 2 || !result.Shards[1].IsMoved || head != 4 || f.getHead(change.TotalLog) != head {
			f.Errorf("the log has %d records, expected 4; dry run: %+v", f.getHead(change.TotalLog), result)
		}
		if f.write(1, instant) != 2 || f.write(2, instant) != 1 {
			f.Error("expected shard 1 in epoch 2 and shard 2 in epoch 1")
		}
		if _, err := Run(f.Context(), f.topology, Request{Shards: []int{shardCount}}); !failure.Is(err, failure.Invalid) {
			f.Errorf("an unknown shard gave %v", err)
		}
	})
}

func TestOneUnreadyShardRefusesTheWholeRequest(t *testing.T) {
	for reason, prepare := range map[string]func(f *fixture){
		"start the split first":               func(*fixture) {},
		"the copy to shard/0 is not complete": func(f *fixture) { f.startReaders(shardCount) },
		"the reverse stream from shard/63":    func(f *fixture) { f.startReaders(shardCount - 1); f.copyRows() },
		"shard/7 is unreachable":              func(f *fixture) { f.startSplit(); f.probes["shard/7"].isDown.Store(true) },
		"total is unreachable":                func(f *fixture) { f.startSplit(); f.probes["total"].isDown.Store(true) },
		"shard/7 is more than":                func(f *fixture) { f.startSplit(); f.probes["shard/7"].isPaused.Store(true); f.write(7, instant) },
		"shard/7 missed changes":              func(f *fixture) { f.startSplit(); f.require(f.cluster.Shards[7].Reset(f.Context(), &change.Reset{})) },
	} {
		t.Run(reason, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				prepare(f)
				head := f.getHead(change.TotalLog)
				_, runErr := Run(f.Context(), f.topology, Request{ToShards: true})
				for _, err := range []error{runErr, Check(f.Context(), f.topology, Request{ToShards: true})} {
					if !failure.Is(err, failure.Refused) || !strings.Contains(err.Error(), reason) || f.getHead(change.TotalLog) != head {
						f.Errorf("expected a refusal that logs nothing, got %v", err)
					}
				}
			})
		})
	}
}

func TestShardThatMissesItsFenceIsAbortedAndRetried(t *testing.T) {
	for _, test := range []struct {
		pause         time.Duration
		expectedEpoch uint32
	}{{change.FenceTimeout, 2}, {time.Hour, 1}} {
		runWithFixture(t, func(f *fixture) {
			f.startSplit()
			var once sync.Once
			f.beforeStep = func(change.Handoff) {
				once.Do(func() {
					f.probes["shard/7"].isPaused.Store(true)
					time.AfterFunc(test.pause, func() { f.probes["shard/7"].isPaused.Store(false) })
				})
			}
			result, err := Run(f.Context(), f.topology, Request{ToShards: true})
			late, isMoved := result.Shards[7], test.expectedEpoch == 2
			if isMoved != (err == nil) || isMoved != late.IsMoved || late.Stall < confirmTimeout || late.Stall > change.FenceTimeout || f.write(7, instant) != test.expectedEpoch {
				f.Errorf("pause %s: %+v, error %v", test.pause, late, err)
			}
			if other := result.Shards[8]; !other.IsMoved || other.Stall > 5*commitLatency {
				f.Errorf("shard 7 delayed shard 8: %+v", other)
			}
		})
	}
}

func TestSlowFenceAndSlowConfirmationDoNotAddUp(t *testing.T) {
	const electionDuration = time.Second
	runWithFixture(t, func(f *fixture) {
		f.startSplit()
		f.beforeStep = func(step change.Handoff) {
			if step.Kind == change.RecordFence {
				f.probes["shard/0"].isPaused.Store(true)
				time.Sleep(electionDuration)
			}
		}
		result, err := Run(f.Context(), f.topology, Request{Shards: []int{0}, ToShards: true})
		if !failure.Is(err, failure.Unavailable) || result.MaxStall > electionDuration+3*commitLatency || f.write(0, instant) != 1 {
			f.Errorf("expected an abort directly after the fence: %+v, error %v", result, err)
		}
	})
}

func TestReleaseAfterTheFenceTimeoutDoesNotStand(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.startSplit()
		var isDelayed atomic.Bool
		f.beforeStep = func(step change.Handoff) {
			if step.Kind == change.RecordRelease && !isDelayed.Swap(true) && f.write(0, 2*change.FenceTimeout) != 1 {
				f.Error("the write did not wait for the old owner's abort")
			}
		}
		if moved := f.run(Request{Shards: []int{0}, ToShards: true}).Shards[0]; moved.AttemptCount != 2 || len(f.cluster.Shards[0].ListRows(0)) != 1 {
			f.Errorf("expected a second attempt that carries the write: %+v", moved)
		}
	})
}

func TestWritesResumeAfterDriverAndReadersDie(t *testing.T) {
	for _, toShards := range []bool{true, false} {
		for kind, timeout := range map[change.RecordKind]time.Duration{change.RecordFence: change.FenceTimeout + instant, change.RecordRelease: 2 * resolverInterval} {
			runWithFixture(t, func(f *fixture) {
				f.startSplit()
				f.goroutines.Go(func() { RunResolver(f.Context(), f.topology) })
				f.run(Request{ToShards: !toShards})
				f.probes["shard/0"].isDown.Store(true)
				expectedEpoch := f.write(3, instant)
				if kind == change.RecordRelease {
					expectedEpoch++
				}
				ctx, crash := context.WithCancel(f.Context())
				defer crash()
				f.beforeStep = func(step change.Handoff) {
					if step.Kind == kind {
						crash()
						f.stopReaders()
						time.Sleep(instant)
					} else if ctx.Err() != nil {
						// A dead driver sends nothing, so its abort arrives only after the check.
						time.Sleep(time.Minute)
					}
				}
				f.goroutines.Go(func() { _, _ = Run(ctx, f.topology, Request{Shards: []int{3}, ToShards: toShards}) })
				<-ctx.Done()
				time.Sleep(2 * instant)
				if epoch := f.write(3, timeout); epoch != expectedEpoch {
					f.Errorf("toShards=%t, crash at kind %d: the write has epoch %d, expected %d", toShards, kind, epoch, expectedEpoch)
				}
			})
		}
	}
}

func TestIdleResolverReadsOnlyTheTotalTable(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.startSplit()
		f.goroutines.Go(func() { RunResolver(f.Context(), f.topology) })
		f.run(Request{ToShards: true})
		time.Sleep(time.Second)
		f.probes["shard/0"].callCount.Store(0)
		time.Sleep(time.Minute)
		if callCount := f.probes["shard/0"].callCount.Load(); callCount != 0 {
			f.Errorf("shard/0 got %d calls", callCount)
		}
	})
}

func TestMachineReleasesOnlyAConfirmedFence(t *testing.T) {
	fenced := change.Ownership{Shard: 0, Epoch: 1, Fence: 9}
	complete := change.RangeSet{{}}
	for name, test := range map[string]struct {
		newOwner change.ShardState
		expected phase
	}{
		"confirmed":        {change.ShardState{Ownership: fenced, Copied: complete}, phaseRelease},
		"another fence":    {change.ShardState{Ownership: change.Ownership{Epoch: 1, Fence: 11}, Copied: complete}, phaseAbort},
		"aborted fence":    {change.ShardState{Ownership: change.Ownership{Epoch: 1}, Copied: complete}, phaseAbort},
		"missing rows":     {change.ShardState{Ownership: fenced}, phaseAbort},
		"missing receipts": {change.ShardState{Ownership: fenced, Copied: complete, NeedsReceipts: true}, phaseAbort},
	} {
		m := machine{owner: change.Ownership{Epoch: 1}}
		m.observeOwner(fenced)
		m.observeNewOwner(&change.State{Shards: []change.ShardState{test.newOwner}})
		if m.phase != test.expected || m.getStep().Ownership != fenced || m.getStore() != change.TotalLog {
			t.Errorf("%s: got %+v, expected phase %d", name, m, test.expected)
		}
	}
}
