package verify_test

import (
	"bytes"
	"context"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/harness/jobtest"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/verify"
)

// raftStore marks the replica at getLeaderIndex() as the leader, and counts that replica's comparisons.
type raftStore struct {
	change.Store
	getLeaderIndex func() int
	// referenceCount is the comparisons without digests, which return every fingerprint of a range or of some keys.
	digestCount, referenceCount atomic.Int64
}

type raftReplica struct {
	change.Replica
	store    *raftStore
	isLeader bool
}

func installRaftStore(cluster *jobtest.Cluster, getLeaderIndex func() int) *raftStore {
	store, topology := &raftStore{Store: cluster.Topology.Total, getLeaderIndex: getLeaderIndex}, *cluster.Topology
	topology.Targets = slices.Clone(topology.Targets)
	topology.Total, topology.Targets[0].Sink, cluster.Topology = store, store, &topology
	return store
}

func (s *raftStore) ListReplicas() []change.Replica {
	replicas, leaderIndex := s.Store.ListReplicas(), s.getLeaderIndex()
	for i, replica := range replicas {
		replicas[i] = raftReplica{replica, s, i == leaderIndex}
	}
	return replicas
}

func (r raftReplica) IsLeader() bool { return r.isLeader }

func (r raftReplica) Compare(ctx context.Context, comparison *change.Comparison, emit func([]change.Fingerprint) error) (change.ComparisonResult, error) {
	hasDigests := slices.ContainsFunc(comparison.Expected, func(shard change.ShardBuckets) bool { return len(shard.Buckets) > 0 })
	if r.isLeader && hasDigests {
		r.store.digestCount.Add(1)
	} else if r.isLeader {
		r.store.referenceCount.Add(1)
	}
	return r.Replica.Compare(ctx, comparison, emit)
}

func TestLeaderIsComparedButIsNotTheReference(t *testing.T) {
	for leaderIndex := range jobtest.ReplicaCount {
		bubble.Test(t, func(t *testing.T) {
			cluster := newCopiedCluster(t)
			store := installRaftStore(cluster, func() int { return leaderIndex })
			// The missing row is read again from the reference.
			key := jobtest.FormatKey(findQuietKey(cluster, 1, 0))
			cluster.Links["shard/1"].RemoveRow(0, key)
			options := newOptions(cluster)
			options.RangeBytes = 40 * jobtest.ValueBytes
			report, err := verify.Run(cluster.Context, options)
			cluster.Require(err)
			assertOnlyDifference(t, report, key, "shard/1", 0, verify.KindMissing)
			if store.digestCount.Load() < 10 || store.referenceCount.Load() != 0 {
				t.Fatalf("leader %d compared %d ranges and was the reference %d times", leaderIndex, store.digestCount.Load(), store.referenceCount.Load())
			}
		})
	}
}

func TestBlamesTheOwnersReplicaWhileTheLeaderChanges(t *testing.T) {
	for replica := range jobtest.ReplicaCount {
		for offset := range jobtest.ReplicaCount {
			t.Run(fmt.Sprint(replica, " ", offset), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					cluster := newCopiedCluster(t)
					var callCount atomic.Int64
					installRaftStore(cluster, func() int { return (offset + int(callCount.Add(1))) % jobtest.ReplicaCount })
					key := jobtest.FormatKey(7)
					cluster.Links["total"].RemoveRow(replica, key)
					result, err := verify.RunTask(cluster.Context, cluster.Topology, verify.Task{})
					cluster.Require(err)
					assertOnlyDifference(t, verify.Report{Findings: result.Findings}, key, "total", replica, verify.KindMissing)
				})
			})
		}
	}
}

func TestInterleaveRangesKeepsEveryRangeAndSeparatesNeighbors(t *testing.T) {
	var ranges []change.KeyRange
	for count := 1; count <= 200; count++ {
		ranges = append(ranges, change.KeyRange{Start: []byte{byte(count)}})
		interleaved := verify.InterleaveRanges(ranges)
		sorted := slices.SortedFunc(slices.Values(interleaved), func(a, b change.KeyRange) int { return bytes.Compare(a.Start, b.Start) })
		if !reflect.DeepEqual(sorted, ranges) || int(interleaved[count-1].Start[0]) != count {
			t.Fatalf("%d ranges became %v, expected a permutation with the same last range", count, interleaved)
		}
		for i := 1; count > 16 && i < count-1; i++ {
			if distance := int(interleaved[i].Start[0]) - int(interleaved[i-1].Start[0]); max(distance, -distance) < count/8 {
				t.Fatalf("of %d ranges, those at indexes %d and %d are %d apart", count, i-1, i, distance)
			}
		}
	}
}

func TestInterleavedProgressOfALargeTableIsFewRanges(t *testing.T) {
	var ranges []change.KeyRange
	for i := range 10_000 {
		ranges = append(ranges, change.KeyRange{Start: jobtest.FormatKey(i), End: jobtest.FormatKey(i + 1)})
	}
	var verified change.RangeSet
	for i, keyRange := range verify.InterleaveRanges(ranges) {
		if verified = verified.Add(keyRange); len(verified) > 16 {
			t.Fatalf("the first %d ranges form a set of %d, expected at most 16", i+1, len(verified))
		}
	}
}

func TestTaskCountIsBoundedInLargeCluster(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := newCopiedCluster(t)
		options := newOptions(cluster)
		options.RangeBytes, options.GetParallelism = 5*jobtest.ValueBytes, func() int { return 100 }
		var mutex sync.Mutex
		execute, runningCount, peakCount := options.Execute, 0, 0
		addRunning := func(delta int) {
			mutex.Lock()
			defer mutex.Unlock()
			runningCount += delta
			peakCount = max(peakCount, runningCount)
		}
		options.Execute = func(ctx context.Context, task verify.Task) (verify.Result, error) {
			addRunning(1)
			defer addRunning(-1)
			time.Sleep(time.Second)
			return execute(ctx, task)
		}
		report, err := verify.Run(cluster.Context, options)
		if err != nil || report.RowCount != rowCount || peakCount != verify.MaxTaskCount {
			t.Fatalf("got error %v and %d rows with up to %d tasks, expected %d tasks", err, report.RowCount, peakCount, verify.MaxTaskCount)
		}
	})
}
