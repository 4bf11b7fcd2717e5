package verify_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/harness/jobtest"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/verify"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// hotRowStore updates one row before each comparison. The row has a column that every update changes,
// and a constant one, which is corrupt in corruptReplica.
type hotRowStore struct {
	change.Store
	cluster        *jobtest.Cluster
	keyNumber      int
	corruptReplica string
}

type hotRowReplica struct {
	change.Replica
	store hotRowStore
}

func (s hotRowStore) ListReplicas() []change.Replica {
	replicas := s.Store.ListReplicas()
	for i, replica := range replicas {
		replicas[i] = hotRowReplica{replica, s}
	}
	return replicas
}

func (r hotRowReplica) Compare(
	ctx context.Context, comparison *change.Comparison, emit func([]change.Fingerprint) error,
) (change.ComparisonResult, error) {
	r.store.cluster.Put(r.store.keyNumber, 0)
	time.Sleep(time.Second)
	return r.Replica.Compare(ctx, comparison, func(page []change.Fingerprint) error {
		for i := range page {
			row, constantCell := &page[i], []byte("intact")
			if string(row.Key) == string(jobtest.FormatKey(r.store.keyNumber)) && r.Name() == r.store.corruptReplica {
				row.Hash, constantCell = row.Hash+1, []byte("corrupt")
			}
			if len(comparison.Keys) > 0 {
				row.ColumnHashes = change.HashColumns([][]byte{fmt.Append(nil, row.Version), constantCell})
			}
		}
		return emit(page)
	})
}

func addCorruptHotRow(cluster *jobtest.Cluster, topology *change.Topology, keyNumber int) {
	topology.Targets = slices.Clone(topology.Targets)
	topology.Total = hotRowStore{topology.Total, cluster, keyNumber, ""}
	index := slices.IndexFunc(topology.Targets, func(target change.Target) bool { return target.Name == "shard/1" })
	topology.Targets[0].Sink = topology.Total
	topology.Targets[index].Sink = hotRowStore{topology.Shards[1], cluster, keyNumber, "replica-0"}
}

func TestFindsACorruptColumnOfARowThatChangesBetweenAllReads(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := newCopiedCluster(t)
		keyNumber, topology := findQuietKey(cluster, 1, 0), *cluster.Topology
		addCorruptHotRow(cluster, &topology, keyNumber)
		result, err := verify.RunTask(cluster.Context, &topology, verify.Task{})
		cluster.Require(err)
		report := verify.Report{Findings: result.Findings}
		assertOnlyDifference(t, report, jobtest.FormatKey(keyNumber), "shard/1", 0, verify.KindCorrupt)
	})
}

// damagedSource reads its first corruptReadCount patches from a replica whose constant column is corrupt.
type damagedSource struct {
	hotRowStore
	corruptReadCount int
}

var corruptValue = jobtest.FormatValue(-7)

func (s *damagedSource) ReadRows(ctx context.Context, keys [][]byte) (*change.Patch, error) {
	patch, err := s.Store.ReadRows(ctx, keys)
	if s.corruptReadCount--; err == nil && s.corruptReadCount >= 0 {
		patch.Rows[0].Value = corruptValue
	}
	return patch, err
}

func (s *damagedSource) HashRowColumns(row *change.Row) change.ColumnHashes {
	constantCell := []byte("intact")
	if slices.Equal(row.Value, corruptValue) {
		constantCell = []byte("corrupt")
	}
	return change.HashColumns([][]byte{fmt.Append(nil, row.Version), constantCell})
}

// patchRecorder keeps the rows of the patches that a sink receives.
type patchRecorder struct {
	hotRowStore
	rows []change.Row
}

func (r *patchRecorder) Repair(ctx context.Context, patch *change.Patch) error {
	r.rows = append(r.rows, patch.Rows...)
	return r.Store.Repair(ctx, patch)
}

func TestRepairDoesNotSpreadACorruptColumnOfAHotRow(t *testing.T) {
	for corruptReadCount, expectsPatch := range map[int]bool{0: true, 8: true, 1 << 30: false} {
		bubble.Test(t, func(t *testing.T) {
			cluster := newCopiedCluster(t)
			keyNumber, topology := findQuietKey(cluster, 1, 0), *cluster.Topology
			topology.Targets = slices.Clone(topology.Targets)
			topology.Total = &damagedSource{hotRowStore{topology.Total, cluster, keyNumber, ""}, corruptReadCount}
			sink := &patchRecorder{hotRowStore: hotRowStore{topology.Shards[1], cluster, keyNumber, "replica-0"}}
			index := slices.IndexFunc(topology.Targets, func(target change.Target) bool { return target.Log == 1 })
			topology.Targets[0].Sink, topology.Targets[index].Sink = topology.Total, sink
			_, err := verify.RunTask(cluster.Context, &topology, verify.Task{Repair: true})
			time.Sleep(time.Minute) // The read of the third replica outlasts the vote.
			if slices.ContainsFunc(sink.rows, func(row change.Row) bool { return slices.Equal(row.Value, corruptValue) }) {
				t.Fatalf("with %d corrupt reads, the sink received the corrupt row", corruptReadCount)
			}
			if (len(sink.rows) > 0) != expectsPatch || (err == nil) != expectsPatch {
				t.Fatalf("with %d corrupt reads, got %d patched rows and error %v", corruptReadCount, len(sink.rows), err)
			}
		})
	}
}

func TestVerifyFinishesWhileEveryReadIsSlow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := newCopiedCluster(t)
		keyNumber, topology := findQuietKey(cluster, 1, 0), *cluster.Topology
		addCorruptHotRow(cluster, &topology, keyNumber)
		for _, link := range cluster.Links {
			link.SetHook(func(ctx context.Context, method string) error {
				if strings.HasPrefix(method, "replica-") {
					return wait.SleepOrFail(ctx, 3*time.Second)
				}
				return nil
			})
		}
		report, err := verify.Run(cluster.Context, verify.Options{Topology: &topology})
		cluster.Require(err)
		assertOnlyDifference(t, report, jobtest.FormatKey(keyNumber), "shard/1", 0, verify.KindCorrupt)
	})
}
