package workload

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/harness/clienttest"
	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const testRowCount = 300

// startGenerator returns a Generator without load, and its empty cluster.
func startGenerator(t *testing.T) (*Generator, *clienttest.Cluster) {
	spec := NewDefaultSpec()
	spec.Rows, spec.Shards, spec.Clients = testRowCount, 1, 1
	cluster := clienttest.Start(t, schema.Default(), spec.Shards)
	endpoints := Endpoints{Client: client.Options{Addresses: cluster.Addresses, Token: "write"}}
	generator, err := NewGenerator(t.Context(), &spec, Partition{Count: 1}, endpoints)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(generator.Close)
	generator.origin = time.Now()
	generator.SetSinksOpen(true)
	return generator, cluster
}

func sendTestWrite(t *testing.T, generator *Generator, kind history.Kind) *history.Operation {
	id, write := generator.Log.Append()
	*write = history.Operation{Kind: kind, Value: history.Value{Last: id}}
	if generator.sendWrite(t.Context(), write, write, ""); write.Outcome != history.OK {
		t.Fatalf("the write failed: %v", write)
	}
	return write
}

func TestLagProbeWaitsForARowAfterADeleteOfUnknownOutcome(t *testing.T) {
	const laggingReadCount = 3
	generator, cluster := startGenerator(t)
	// The index repeats its first answer, which is "not found", laggingReadCount times.
	var readCount atomic.Int32
	var firstAnswer atomic.Pointer[[]byte]
	cluster.SetHook(func(call *clienttest.Call) ([]byte, error) {
		answer, err := call.Serve()
		if call.Method == change.MethodRead && call.Group == routing.SearchGroup(0) &&
			readCount.Add(1) <= 1+laggingReadCount {
			firstAnswer.CompareAndSwap(nil, &answer)
			return *firstAnswer.Load(), err
		}
		return answer, err
	})
	generator.sendRead(t.Context(), generator.checker, history.Operation{Kind: history.Probe, Copy: history.SearchIndex})
	generator.selection.recordWrite(&history.Operation{Kind: history.Delete, Outcome: history.Unknown})
	put := sendTestWrite(t, generator, history.Put)
	generator.selection.recordWrite(put)

	_, isMeasured := generator.lag.waitUntilVisible(t.Context(), new(random), lagProbe{write: put}, history.SearchIndex)
	if probeCount := readCount.Load() - 1; !isMeasured || probeCount != laggingReadCount+1 {
		t.Fatalf("isMeasured is %t after %d reads: expected %d, the last with the row",
			isMeasured, probeCount, laggingReadCount+1)
	}
}

func TestLagProbeEndsIfAnUnacknowledgedDeleteFollowedTheWrite(t *testing.T) {
	generator, _ := startGenerator(t)
	put := sendTestWrite(t, generator, history.Put)
	generator.selection.recordWrite(put)
	sendTestWrite(t, generator, history.Delete)
	defer time.AfterFunc(time.Minute, func() { generator.SetSinksOpen(false) }).Stop()

	_, isMeasured := generator.lag.waitUntilVisible(t.Context(), new(random), lagProbe{write: put}, history.SearchIndex)
	if !isMeasured {
		t.Fatal("the probe waits for a row that the write side has deleted")
	}
}
