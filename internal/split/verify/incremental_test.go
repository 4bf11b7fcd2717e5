package verify_test

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/harness/jobtest"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/backfill"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
	"github.com/tablesplit/tablesplit/internal/split/verify"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const copyRangeRowCount = 10

// pipeline is a copy with an Incremental behind it.
type pipeline struct {
	*jobtest.Cluster
	// afterCopy runs between a copy task and its verification. Each task takes its delay longer.
	afterCopy              func(change.KeyRange)
	copyDelay, verifyDelay time.Duration

	copier                    *backfill.Coordinator
	incremental               *verify.Incremental
	saved, final              atomic.Pointer[verify.Checkpoint]
	verifiedRowCount          atomic.Int64
	isPaused, maySkipReplicas atomic.Bool
}

func newPipeline(t *testing.T) *pipeline {
	p := &pipeline{Cluster: jobtest.NewCluster(t, rowCount), afterCopy: func(change.KeyRange) {}}
	p.saved.Store(&verify.Checkpoint{})
	p.StartReaders()
	return p
}

func (p *pipeline) startCoordinator() (stop func()) {
	p.copier = backfill.NewCoordinator(backfill.Options{
		Topology: p.Topology, RangeBytes: copyRangeRowCount * jobtest.ValueBytes, Logger: slog.New(slog.DiscardHandler),
		OnCopied: func(ctx context.Context, keyRange change.KeyRange) {
			p.afterCopy(keyRange)
			p.incremental.AddCopiedRange(ctx, keyRange)
		},
		Execute: func(ctx context.Context, task backfill.Task) (backfill.Result, error) {
			wait.Sleep(ctx, p.copyDelay)
			return backfill.RunTask(ctx, p.Topology, task)
		},
	})
	options := newOptions(p.Cluster)
	options.Execute = func(ctx context.Context, task verify.Task) (verify.Result, error) {
		wait.Sleep(ctx, p.verifyDelay)
		result, err := verify.RunTask(ctx, p.Topology, task)
		p.verifiedRowCount.Add(result.RowCount)
		return result, err
	}
	p.incremental = verify.NewIncremental(verify.IncrementalOptions{
		Options: options, Checkpoint: *p.saved.Load(), IsCopyIdle: p.copier.IsIdle, IsPaused: p.isPaused.Load,
		MaySkipReplicas: p.maySkipReplicas.Load,
		SaveCheckpoint: func(_ context.Context, checkpoint verify.Checkpoint) error {
			p.saved.Store(new(jobtest.Transcode(checkpoint)))
			return nil
		},
	})
	stopCopy := p.Start(func(ctx context.Context) { _ = p.copier.Run(ctx) })
	stopVerification := p.Start(func(ctx context.Context) {
		if final, err := p.incremental.Run(ctx); err == nil {
			p.final.Store(&final)
		}
	})
	return func() {
		stopCopy()
		stopVerification()
	}
}

func (p *pipeline) waitForReport() verify.Report {
	p.WaitUntil("the verification has ended", func() bool { return p.final.Load() != nil })
	return verify.Report{Findings: p.final.Load().Findings}
}

func assertEveryReplicaRead(t *testing.T, report verify.Report) {
	t.Helper()
	if report.RowCount != rowCount || report.ReplicaRowCount != 3*jobtest.ReplicaCount*rowCount || !report.HasPassed() {
		t.Fatalf("the report is %+v, expected %d equal rows on each replica", report, rowCount)
	}
}

func TestSlowVerificationKeepsTheCopyFromRunningAhead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newPipeline(t)
		p.verifyDelay = 3 * time.Second
		p.afterCopy = func(change.KeyRange) {
			backlog := p.copier.GetProgress().RowCount - p.verifiedRowCount.Load()
			if backlog > (verify.BaseTaskCount+verify.MaxQueuedRangeCount+1)*copyRangeRowCount {
				t.Errorf("%d copied rows are not verified", backlog)
			}
		}
		p.startCoordinator()
		if assertEveryReplicaRead(t, p.waitForReport()); p.verifiedRowCount.Load() != rowCount {
			t.Fatalf("the tasks read %d rows, expected each of %d once", p.verifiedRowCount.Load(), rowCount)
		}
	})
}

func TestVerificationBehindTheCopyFindsDamageOnEveryReplica(t *testing.T) {
	for _, target := range []string{"total", "shard/1", "search/1"} {
		for replica := range jobtest.ReplicaCount {
			t.Run(fmt.Sprint(target, " ", replica), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					p := newPipeline(t)
					key := jobtest.FormatKey(findQuietKey(p.Cluster, 1, busyKeyCount))
					p.afterCopy = func(copied change.KeyRange) {
						if copied.Contains(key) {
							row := findRow(t, p.Links[target], key)
							row.Value = append([]byte{'x'}, row.Value[1:]...)
							p.Links[target].PlantRow(replica, row)
						}
					}
					p.StartWrites(3, busyKeyCount)
					p.startCoordinator()
					assertOnlyDifference(t, p.waitForReport(), key, target, replica, verify.KindCorrupt)
				})
			})
		}
	}
}

func TestVerificationContinuesFromItsCheckpoint(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newPipeline(t)
		key := jobtest.FormatKey(findQuietKey(p.Cluster, 1, 0))
		p.copyDelay, p.afterCopy = time.Second, func(change.KeyRange) { p.Links["shard/1"].RemoveRow(2, key) }
		stop := p.startCoordinator()
		p.WaitUntil("half of the rows are verified, and not all saved", func() bool {
			savedRowCount := p.saved.Load().Findings.RowCount
			return savedRowCount > rowCount/2 && p.verifiedRowCount.Load() > savedRowCount
		})
		stop()
		p.startCoordinator()
		if !p.incremental.HasAttempted(change.KeyRange{End: jobtest.FormatKey(1)}) {
			t.Error("a refill of a saved range would not void the verification")
		}
		report := p.waitForReport()
		assertOnlyDifference(t, report, key, "shard/1", 2, verify.KindMissing)
		if repeated := p.verifiedRowCount.Load() - rowCount; report.RowCount != rowCount || repeated > 3*copyRangeRowCount {
			t.Fatalf("the report has %d of %d rows, and %d were read twice", report.RowCount, rowCount, repeated)
		}
	})
}

func TestUnreachableReplicaDelaysTheVerificationAndNotTheCopy(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newPipeline(t)
		p.Links["shard/1"].SetHook(func(ctx context.Context, method string) error {
			if method == "replica-2" {
				return jobtest.Hang(ctx, method)
			}
			return nil
		})
		p.startCoordinator()
		if time.Sleep(rangejob.CallTimeout * 3 / 2); !p.IsComplete() {
			t.Fatal("the copy waited for the replica more than once")
		}
		if time.Sleep(5 * time.Minute); p.final.Load() != nil || p.incremental.GetLastError() == nil {
			t.Fatalf("the result is %+v and the error %v, expected only an error", p.final.Load(), p.incremental.GetLastError())
		}
		p.Links["shard/1"].SetHook(nil)
		assertEveryReplicaRead(t, p.waitForReport())
	})
}

func TestPausedVerificationReadsNoRow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newPipeline(t)
		p.isPaused.Store(true)
		p.startCoordinator()
		if time.Sleep(time.Minute); !p.IsComplete() || p.verifiedRowCount.Load() != 0 {
			t.Fatalf("isComplete=%t with %d verified rows, expected true and 0", p.IsComplete(), p.verifiedRowCount.Load())
		}
		p.isPaused.Store(false)
		assertEveryReplicaRead(t, p.waitForReport())
	})
}

func TestDeferredRangesAreVerifiedBeforeTheCopyEnds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newPipeline(t)
		p.copyDelay = time.Second
		p.Links["shard/1"].SetHook(func(_ context.Context, method string) error {
			if method == "replica-2" {
				return failure.New(failure.Unavailable, "injected")
			}
			return nil
		})
		p.startCoordinator()
		time.Sleep(20 * time.Second)
		p.Links["shard/1"].SetHook(nil)
		time.Sleep(5 * time.Second)
		if backlog := p.copier.GetProgress().RowCount - p.verifiedRowCount.Load(); p.IsComplete() || backlog > copyRangeRowCount {
			t.Fatalf("isComplete=%t with %d unverified rows, expected false and at most one range", p.IsComplete(), backlog)
		}
		assertEveryReplicaRead(t, p.waitForReport())
	})
}
