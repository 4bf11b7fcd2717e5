package verify_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/harness/jobtest"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/verify"
)

// startWithoutReplica returns once the other replicas are read. The replica is reachable after restore.
func startWithoutReplica(t *testing.T, p *pipeline, target string, replica int) (restore func()) {
	t.Helper()
	var isRestored atomic.Bool
	p.Links[target].SetHook(func(_ context.Context, method string) error {
		if method == fmt.Sprint("replica-", replica) && !isRestored.Load() {
			return failure.New(failure.Unavailable, "injected")
		}
		return nil
	})
	p.maySkipReplicas.Store(true)
	p.startCoordinator()
	time.Sleep(10 * time.Minute)
	if p.final.Load() != nil || len(p.saved.Load().Verified) > 0 || p.incremental.GetLastError() == nil {
		t.Fatalf("the result is %+v, the checkpoint %+v and the error %v, expected only an error",
			p.final.Load(), p.saved.Load(), p.incremental.GetLastError())
	}
	return func() { isRestored.Store(true) }
}

func forEachReplica(t *testing.T, test func(t *testing.T, target string, replica int)) {
	for _, target := range []string{"total", "shard/1", "search/1"} {
		for replica := range jobtest.ReplicaCount {
			t.Run(fmt.Sprint(target, " ", replica), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) { test(t, target, replica) })
			})
		}
	}
}

func TestReplicasAreReadOnceWhileAnotherIsUnreachable(t *testing.T) {
	forEachReplica(t, func(t *testing.T, target string, replica int) {
		p := newPipeline(t)
		restore := startWithoutReplica(t, p, target, replica)
		p.Links["shard/0"].SetHook(func(_ context.Context, method string) error {
			if method == "replica-0" {
				t.Error("a replica that was reachable is read only now")
			}
			return nil
		})
		restore()
		assertEveryReplicaRead(t, p.waitForReport())
	})
}

func TestDamageIsFoundOnAReplicaThatWasUnreachable(t *testing.T) {
	forEachReplica(t, func(t *testing.T, target string, replica int) {
		p := newPipeline(t)
		restore := startWithoutReplica(t, p, target, replica)
		key := jobtest.FormatKey(findQuietKey(p.Cluster, 1, 0))
		p.Links[target].RemoveRow(replica, key)
		restore()
		assertOnlyDifference(t, p.waitForReport(), key, target, replica, verify.KindMissing)
	})
}

func TestDamageIsFoundBesideAnUnreachableReplica(t *testing.T) {
	forEachReplica(t, func(t *testing.T, target string, replica int) {
		p := newPipeline(t)
		key, damaged := jobtest.FormatKey(findQuietKey(p.Cluster, 1, 0)), (replica+1)%jobtest.ReplicaCount
		p.afterCopy = func(copied change.KeyRange) {
			if copied.Contains(key) {
				p.Links[target].RemoveRow(damaged, key)
			}
		}
		startWithoutReplica(t, p, target, replica)()
		assertOnlyDifference(t, p.waitForReport(), key, target, damaged, verify.KindMissing)
	})
}
