package verify_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/harness/jobtest"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/backfill"
	"github.com/tablesplit/tablesplit/internal/split/verify"
)

const (
	rowCount = 600
	// busyKeyCount is the keys that concurrent writes use. Tests plant rows above them.
	busyKeyCount = 400
)

// newCopiedCluster returns a cluster whose copy is complete and whose coordinator is stopped.
func newCopiedCluster(t *testing.T) *jobtest.Cluster {
	cluster := jobtest.NewCluster(t, rowCount)
	cluster.StartReaders()
	coordinator := backfill.NewCoordinator(backfill.Options{Topology: cluster.Topology, Logger: slog.New(slog.DiscardHandler)})
	stop := cluster.Start(func(ctx context.Context) { _ = coordinator.Run(ctx) })
	cluster.WaitUntil("the copy is complete", func() bool { return cluster.IsComplete() })
	stop()
	return cluster
}

func newOptions(cluster *jobtest.Cluster) verify.Options {
	return verify.Options{
		Topology: cluster.Topology, RangeBytes: 200 * jobtest.ValueBytes, GetParallelism: func() int { return 3 },
		Execute: func(ctx context.Context, task verify.Task) (verify.Result, error) {
			result, err := verify.RunTask(ctx, cluster.Topology, jobtest.Transcode(task))
			return jobtest.Transcode(result), err
		},
	}
}

func runVerify(t *testing.T, cluster *jobtest.Cluster, repair bool) verify.Report {
	t.Helper()
	options := newOptions(cluster)
	options.Repair = repair
	report, err := verify.Run(cluster.Context, options)
	cluster.Require(err)
	return report
}

func assertNoDifference(t *testing.T, cluster *jobtest.Cluster) {
	t.Helper()
	if report := runVerify(t, cluster, false); report.DifferenceCount != 0 || !report.HasPassed() {
		t.Fatalf("expected no difference, got %+v", report.Differences)
	}
}

// findQuietKey returns the number of a key of shard that no concurrent write uses, from first.
func findQuietKey(cluster *jobtest.Cluster, shard, first int) int {
	for cluster.Stores.ComputeShard(jobtest.FormatKey(first)) != shard {
		first++
	}
	return first
}

func TestReadsEveryReplica(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := newCopiedCluster(t)
		options := newOptions(cluster)
		var progress verify.Progress
		options.OnProgress = func(latest verify.Progress) { progress = latest }
		report, err := verify.Run(cluster.Context, options)
		cluster.Require(err)
		if report.RowCount != rowCount || report.ReplicaRowCount != 3*jobtest.ReplicaCount*rowCount || !report.HasPassed() {
			t.Fatalf("unexpected report %+v", report)
		}
		if expected := (verify.Progress{Fraction: 1, RowCount: rowCount}); progress != expected {
			t.Fatalf("the last progress is %+v, expected %+v", progress, expected)
		}
	})
}

func TestNoFalseAlarmUnderLoad(t *testing.T) {
	for _, mode := range []string{"versions", "no owner versions", "no versions"} {
		t.Run(mode, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				cluster := jobtest.NewCluster(t, rowCount)
				for name, link := range cluster.Links {
					link.LacksRowVersions = mode == "no versions" || mode == "no owner versions" && !strings.HasPrefix(name, "search")
				}
				cluster.StartReaders()
				cluster.StartWrites(1, busyKeyCount)
				coordinator := backfill.NewCoordinator(backfill.Options{Topology: cluster.Topology})
				cluster.Start(func(ctx context.Context) { _ = coordinator.Run(ctx) })
				cluster.WaitUntil("the copy is complete", func() bool { return cluster.IsComplete() })
				cluster.Links["search/1"].SetHook(func(_ context.Context, method string) error {
					if method == "Apply" {
						time.Sleep(40 * time.Millisecond)
					}
					return nil
				})
				stop := cluster.Start(func(ctx context.Context) {
					for i := 0; ctx.Err() == nil; i++ {
						cluster.HandOff(i % jobtest.ShardCount)
						time.Sleep(70 * time.Millisecond)
					}
				})
				defer stop()
				for range 25 {
					assertNoDifference(t, cluster)
				}
			})
		})
	}
}

// plantedFault corrupts one key of one replica. current is the row as that replica has it.
type plantedFault struct {
	name     string
	expected verify.Kind
	plant    func(cluster *jobtest.Cluster, link *jobtest.Link, replica, keyNumber int, current change.Row)
}

func plantVersion(getVersion func(change.Version) change.Version, isDeleted bool) func(*jobtest.Cluster, *jobtest.Link, int, int, change.Row) {
	return func(cluster *jobtest.Cluster, link *jobtest.Link, replica, keyNumber int, current change.Row) {
		latest := cluster.Put(keyNumber, -1)
		if isDeleted {
			cluster.Delete(keyNumber)
		}
		time.Sleep(100 * time.Millisecond)
		if getVersion != nil {
			current.Version = getVersion(latest)
		}
		link.PlantRow(replica, current)
	}
}

func addToPosition(distance uint64) func(change.Version) change.Version {
	return func(version change.Version) change.Version { version.Position += distance; return version }
}

var plantedFaults = []plantedFault{
	{"missing", verify.KindMissing, func(_ *jobtest.Cluster, link *jobtest.Link, replica, _ int, current change.Row) {
		link.RemoveRow(replica, current.Key)
	}},
	{"stale", verify.KindStale, plantVersion(nil, false)},
	{"stale with the current version", verify.KindCorrupt, plantVersion(addToPosition(0), false)},
	{"stale with a future version", verify.KindCorrupt, plantVersion(addToPosition(1<<40), false)},
	{"resurrected", verify.KindExtra, plantVersion(nil, true)},
	{"resurrected with a future version", verify.KindExtra, plantVersion(addToPosition(1<<40), true)},
	{"resurrected with a future epoch", verify.KindExtra, plantVersion(func(change.Version) change.Version { return change.Version{Epoch: 9, Position: 1} }, true)},
}

func findRow(t *testing.T, link *jobtest.Link, key []byte) change.Row {
	for _, row := range link.ListRows(0) {
		if string(row.Key) == string(key) {
			return row
		}
	}
	t.Fatalf("there is no row with key %s", key)
	return change.Row{}
}

func assertOnlyDifference(t *testing.T, report verify.Report, key []byte, target string, replica int, kind verify.Kind) {
	t.Helper()
	expected := fmt.Sprintf("%s %s replica-%d %s", key, target, replica, kind)
	if len(report.Differences) != 1 || report.DifferenceCount != 1 {
		t.Fatalf("expected only %s, got %+v", expected, report.Differences)
	}
	if d := report.Differences[0]; fmt.Sprintf("%s %s %s %s", d.Key, d.Target, d.Replica, d.Kind) != expected {
		t.Fatalf("expected %s, got %+v", expected, d)
	}
}

func TestFindsAndRepairsPlantedRows(t *testing.T) {
	for _, target := range []string{"shard/1", "search/1", "total"} {
		t.Run(target, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				cluster := newCopiedCluster(t)
				if target == "total" {
					cluster.HandOff(1)
				}
				cluster.StartWrites(2, busyKeyCount)
				keyNumber := busyKeyCount
				for i, fault := range plantedFaults {
					t.Log(fault.name)
					keyNumber = findQuietKey(cluster, 1, keyNumber+1)
					key, replica, link := jobtest.FormatKey(keyNumber), i%jobtest.ReplicaCount, cluster.Links[target]
					fault.plant(cluster, link, replica, keyNumber, findRow(t, link, key))
					for _, repair := range []bool{false, true} {
						report := runVerify(t, cluster, repair)
						assertOnlyDifference(t, report, key, target, replica, fault.expected)
						if report.HasPassed() != repair || report.Differences[0].IsRepaired != repair {
							t.Fatalf("with repair %t the report is %+v", repair, report)
						}
					}
					assertNoDifference(t, cluster)
				}
			})
		})
	}
}

func TestReportsARepairWhoseReadBackFailsOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := newCopiedCluster(t)
		link, key := cluster.Links["shard/1"], jobtest.FormatKey(findQuietKey(cluster, 1, 0))
		link.RemoveRow(0, key)
		var isPatched, hasFailed atomic.Bool
		link.SetHook(func(_ context.Context, method string) error {
			if method == "Repair" {
				isPatched.Store(true)
			} else if method == "replica-0" && isPatched.Load() && !hasFailed.Swap(true) {
				return failure.New(failure.Unavailable, "the replica cannot confirm that it is current")
			}
			return nil
		})
		options := newOptions(cluster)
		options.Repair, options.GetParallelism = true, func() int { return 1 }
		report, err := verify.Run(cluster.Context, options)
		cluster.Require(err)
		assertOnlyDifference(t, report, key, "shard/1", 0, verify.KindMissing)
		if report.RepairedCount != 1 || !hasFailed.Load() {
			t.Fatalf("%d rows were repaired, expected 1; a read failed: %t", report.RepairedCount, hasFailed.Load())
		}
	})
}

func TestBlamesTheOwnersReplicaAndDoesNotSpreadItsRow(t *testing.T) {
	for replica := range jobtest.ReplicaCount {
		for _, fault := range plantedFaults {
			t.Run(fmt.Sprint(replica, " ", fault.name), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					cluster := newCopiedCluster(t)
					cluster.StartWrites(3, busyKeyCount)
					key, link := jobtest.FormatKey(busyKeyCount), cluster.Links["total"]
					fault.plant(cluster, link, replica, busyKeyCount, findRow(t, link, key))
					for range 2 {
						report := runVerify(t, cluster, true)
						assertOnlyDifference(t, report, key, "total", replica, fault.expected)
						if report.HasPassed() || !report.Differences[0].IsWriteSide {
							t.Fatalf("unexpected report %+v", report)
						}
					}
				})
			})
		}
	}
}

// The planted version is one that the log reaches between the owner's read and the replica's, so it looks like lag.
func TestFindsRowWhoseVersionLooksConcurrent(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			cluster := newCopiedCluster(t)
			keyNumber, link := findQuietKey(cluster, 1, busyKeyCount), cluster.Links["shard/1"]
			key := jobtest.FormatKey(keyNumber)
			plantVersion(addToPosition(3), isDeleted)(cluster, link, 0, keyNumber, findRow(t, link, key))
			var once sync.Once
			link.SetHook(func(_ context.Context, method string) error {
				if method == "replica-0" {
					once.Do(func() {
						for range 5 {
							cluster.Put(0, 0)
						}
						time.Sleep(time.Second)
					})
				}
				return nil
			})
			result, err := verify.RunTask(cluster.Context, cluster.Topology, verify.Task{})
			cluster.Require(err)
			expected := map[bool]verify.Kind{false: verify.KindCorrupt, true: verify.KindExtra}[isDeleted]
			assertOnlyDifference(t, verify.Report{Findings: result.Findings}, key, "shard/1", 0, expected)
		})
	}
}

func TestFindsDifferencesWithoutRowVersions(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := jobtest.NewCluster(t, rowCount)
		for _, link := range cluster.Links {
			link.LacksRowVersions = true
		}
		cluster.StartReaders()
		coordinator := backfill.NewCoordinator(backfill.Options{Topology: cluster.Topology})
		cluster.Start(func(ctx context.Context) { _ = coordinator.Run(ctx) })
		cluster.WaitUntil("the copy is complete", func() bool { return cluster.IsComplete() })
		cluster.StartWrites(4, busyKeyCount)
		keyNumber := busyKeyCount
		for _, fault := range plantedFaults {
			keyNumber = findQuietKey(cluster, 2, keyNumber+1)
			key, link := jobtest.FormatKey(keyNumber), cluster.Links["shard/2"]
			fault.plant(cluster, link, 1, keyNumber, findRow(t, link, key))
			if fault.expected == verify.KindStale {
				fault.expected = verify.KindCorrupt
			}
			assertOnlyDifference(t, runVerify(t, cluster, true), key, "shard/2", 1, fault.expected)
			assertNoDifference(t, cluster)
		}
	})
}

func TestSplitsRangesWhenEverythingDiffers(t *testing.T) {
	verify.LimitFingerprints(t, 150)
	bubble.Test(t, func(t *testing.T) {
		cluster := newCopiedCluster(t)
		link, differenceCount := cluster.Links["shard/0"], int64(0)
		for _, row := range link.ListRows(0) {
			link.RemoveRow(2, row.Key)
			differenceCount++
		}
		for keyNumber := rowCount; differenceCount < 2*verify.MaxListedDifferences; differenceCount++ {
			keyNumber = findQuietKey(cluster, 0, keyNumber+1)
			link.PlantRow(1, change.Row{Key: jobtest.FormatKey(keyNumber), Value: jobtest.FormatValue(0), Version: change.Version{Epoch: 1, Position: 1}})
		}
		options := newOptions(cluster)
		execute := options.Execute
		options.Execute = func(ctx context.Context, task verify.Task) (verify.Result, error) {
			result, err := execute(ctx, task)
			if result.DifferenceCount > 150 || result.RowCount > 150 {
				t.Errorf("a task held %d differences and %d rows", result.DifferenceCount, result.RowCount)
			}
			return result, err
		}
		options.Repair = true
		report, err := verify.Run(cluster.Context, options)
		cluster.Require(err)
		if report.DifferenceCount != differenceCount || !report.HasPassed() || len(report.Differences) != verify.MaxListedDifferences || report.RowCount != rowCount {
			t.Fatalf("found %d of %d differences in %d rows, repaired %d and listed %d", report.DifferenceCount, differenceCount, report.RowCount, report.RepairedCount, len(report.Differences))
		}
		cluster.AssertConverged()
	})
}

func TestFailsAfterTimeout(t *testing.T) {
	hangOn := func(name, hungMethod string) func(*jobtest.Cluster) {
		return func(cluster *jobtest.Cluster) {
			cluster.Links[name].SetHook(func(ctx context.Context, method string) error {
				if method == hungMethod {
					return jobtest.Hang(ctx, method)
				}
				return nil
			})
			cluster.Put(0, 0)
		}
	}
	for expected, breakCluster := range map[string]func(*jobtest.Cluster){
		"replica replica-2 of shard/3": hangOn("shard/3", "replica-2"),
		"replica replica-1 of total":   hangOn("total", "replica-1"),
		"of search/0":                  hangOn("search/0", "Apply"),
		"shard/2 has not finished copying": func(cluster *jobtest.Cluster) {
			cluster.Require(cluster.Links["shard/2"].Reset(cluster.Context, &change.Reset{}))
		},
		"search/1 has not finished copying": func(cluster *jobtest.Cluster) {
			link := cluster.Links["search/1"]
			link.SetHook(func(ctx context.Context, method string) error {
				if method == "replica-0" {
					return link.Reset(ctx, &change.Reset{Discard: true})
				}
				return nil
			})
		},
	} {
		t.Run(expected, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				cluster := newCopiedCluster(t)
				breakCluster(cluster)
				report, err := verify.Run(cluster.Context, newOptions(cluster))
				if err == nil || !strings.Contains(err.Error(), expected) || report.DifferenceCount != 0 || report.Duration > 3*time.Minute {
					t.Fatalf("got error %v and %d differences after %s", err, report.DifferenceCount, report.Duration)
				}
			})
		})
	}
}

// More than two tasks at a time overload the stores, so that none of the tasks answers.
func TestRetriesFollowThePacersLimit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := newCopiedCluster(t)
		options := newOptions(cluster)
		options.GetParallelism = func() int { return 16 }
		execute, runningCount := options.Execute, atomic.Int64{}
		options.Execute = func(ctx context.Context, task verify.Task) (verify.Result, error) {
			runningCount.Add(1)
			defer runningCount.Add(-1)
			if time.Sleep(2 * time.Second); runningCount.Load() > 2 {
				return verify.Result{}, jobtest.Hang(ctx, "")
			}
			return execute(ctx, task)
		}
		report, err := verify.Run(cluster.Context, options)
		if err != nil || report.RowCount != rowCount {
			t.Fatalf("got error %v and %d rows", err, report.RowCount)
		}
	})
}

func TestRetriesFailedAndUnansweredTasks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := newCopiedCluster(t)
		options := newOptions(cluster)
		execute, callCount := options.Execute, atomic.Int64{}
		options.Execute = func(ctx context.Context, task verify.Task) (verify.Result, error) {
			result, err := execute(ctx, task)
			switch callCount.Add(1) {
			case 1:
				return result, jobtest.Hang(ctx, "")
			case 2, 3:
				return result, failure.New(failure.OutcomeUnknown, "injected")
			}
			return result, err
		}
		report, err := verify.Run(cluster.Context, options)
		if err != nil || report.RowCount != rowCount {
			t.Fatalf("got error %v and %d rows", err, report.RowCount)
		}
	})
}
