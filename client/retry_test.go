package client_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/harness/clienttest"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

var (
	errReplyLost = failure.New(failure.OutcomeUnknown, "the reply was lost")
	errDown      = failure.New(failure.Unavailable, "the store is down")
)

func TestWriteIsAppliedOnceAcrossLostReplyAndHandoff(t *testing.T) {
	cluster, c := startCluster(t)
	var callCount atomic.Int32
	cluster.SetHook(func(call *clienttest.Call) ([]byte, error) {
		body, err := call.Serve()
		if call.Method == change.MethodWrite && callCount.Add(1) == 1 {
			handOffAll(cluster)
			return nil, errReplyLost
		}
		return body, err
	})
	result, err := c.Insert(t.Context(), newShipment(7, "new"))
	if err != nil || !result.Created || cluster.GetPosition() != 1 {
		t.Fatalf("Insert returns %+v, %v after %d writes", result, err, cluster.GetPosition())
	}
	before := callCount.Load()
	expectError(t, nil, dropResult(c.Put(t.Context(), newShipment(7, "held"))))
	if count := callCount.Load() - before; count != 1 {
		t.Fatalf("a write after the redirect takes %d calls; expected 1", count)
	}
}

func TestUnknownOutcomeIsNeverReportedAsNotApplied(t *testing.T) {
	wrongOwner, invalid := &failure.Error{Code: failure.WrongOwner, Epoch: 2}, failure.New(failure.Invalid, "")
	for name, test := range map[string]struct {
		answers  []error
		expected error
	}{
		"unavailable, then invalid":      {[]error{errDown, wrongOwner, invalid}, client.ErrInvalid},
		"internal":                       {[]error{failure.New(failure.Internal, "")}, client.ErrOutcomeUnknown},
		"unknown, then unavailable":      {[]error{errReplyLost, errDown}, client.ErrOutcomeUnknown},
		"unknown, then redirected":       {[]error{errReplyLost, wrongOwner}, client.ErrOutcomeUnknown},
		"unknown, then invalid":          {[]error{errReplyLost, wrongOwner, invalid}, client.ErrOutcomeUnknown},
		"unknown, then an expired token": {[]error{errReplyLost, failure.New(failure.Unauthenticated, "")}, client.ErrOutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, c := startCluster(t)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var callCount atomic.Int32
			cluster.SetHook(func(call *clienttest.Call) ([]byte, error) {
				if call.Method != change.MethodWrite {
					return nil, errDown // an ownership probe, which a slow machine can trigger
				}
				index := int(callCount.Add(1)) - 1
				if index == 5 {
					time.AfterFunc(time.Millisecond, cancel)
				}
				return nil, test.answers[min(index, len(test.answers)-1)]
			})
			_, err := c.Put(ctx, newShipment(7, "x"))
			for _, class := range []error{client.ErrUnavailable, client.ErrInvalid, client.ErrOutcomeUnknown, client.ErrUnauthenticated} {
				if errors.Is(err, class) != errors.Is(test.expected, class) {
					t.Fatalf("the error is %v; expected only %v", err, test.expected)
				}
			}
		})
	}
}

func TestUnsentWriteIsUnavailable(t *testing.T) {
	cluster, c := startCluster(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := c.Put(ctx, newShipment(7, "x"))
	if !errors.Is(err, client.ErrUnavailable) || !errors.Is(err, context.Canceled) || cluster.GetPosition() != 0 {
		t.Fatalf("the error is %v after %d writes", err, cluster.GetPosition())
	}
}

func TestWriteFindsNewOwnerWhileFormerOwnerIsDown(t *testing.T) {
	cluster, c := startCluster(t)
	for _, isTotalDown := range []bool{true, false} {
		handOffAll(cluster)
		cluster.SetHook(func(call *clienttest.Call) ([]byte, error) {
			if (call.Group == routing.TotalGroup) == isTotalDown {
				return nil, errDown
			}
			return call.Serve()
		})
		expectError(t, nil, c.PutBatch(t.Context(), []client.Row{newShipment(7, "x"), newShipment(8, "x")}))
		location, err := c.Locate(t.Context(), 7)
		if err != nil || (location.WriteSide == client.Shards) != isTotalDown || location.Shard != 0x7902699b%shardCount {
			t.Fatalf("Locate returns %+v, %v", location, err)
		}
	}
}

// TestConcurrentWritesUnderFaults inserts distinct keys, so a write that is applied twice fails or adds a position.
func TestConcurrentWritesUnderFaults(t *testing.T) {
	const writerCount, roundCount, batchRowCount = 8, 40, 6
	cluster, c := startCluster(t)
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(1, 0))
	cluster.SetHook(func(call *clienttest.Call) ([]byte, error) {
		mutex.Lock()
		defer mutex.Unlock()
		switch random.IntN(12) {
		case 0:
			return nil, errDown
		case 1:
			_, _ = call.Serve()
			return nil, errReplyLost
		case 2:
			cluster.HandOff(random.IntN(shardCount))
		}
		return call.Serve()
	})
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for round := range roundCount {
				var rows []client.Row
				for account := range 1 + batchRowCount {
					rows = append(rows, client.Row{"shipment_id": writer*roundCount + round, "account_id": account})
				}
				if err := errors.Join(dropResult(c.Insert(t.Context(), rows[0])), c.PutBatch(t.Context(), rows[1:])); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	const expected = writerCount * roundCount * (1 + batchRowCount)
	if len(cluster.ListRows()) != expected || cluster.GetPosition() != expected {
		t.Fatalf("%d writes made %d rows; expected %d of each", cluster.GetPosition(), len(cluster.ListRows()), expected)
	}
}

func putAccounts(ctx context.Context, c *client.Client, count int) error {
	var rows []client.Row
	for account := range count {
		rows = append(rows, newShipment(account, "x"))
	}
	return c.PutBatch(ctx, rows)
}

func TestPartlySavedBatchIsUnknown(t *testing.T) {
	cluster, c := startCluster(t)
	cluster.HandOff(0)
	cluster.SetHook(func(call *clienttest.Call) ([]byte, error) {
		if call.Group == routing.ShardGroup(0) {
			return nil, failure.New(failure.Invalid, "refused")
		}
		return call.Serve()
	})
	err := putAccounts(t.Context(), c, 40)
	if len(cluster.ListRows()) == 0 || !errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, client.ErrInvalid) {
		t.Fatalf("the error is %v with %d rows saved", err, len(cluster.ListRows()))
	}
}

func TestExportResumesOnAnotherReplica(t *testing.T) {
	cluster, c := startCluster(t)
	expectError(t, nil, putAccounts(t.Context(), c, 20))
	cluster.SetHook(func(call *clienttest.Call) ([]byte, error) {
		if send, pageCount := call.Send, 0; call.Node == "node-0" {
			call.Send = func(page []byte) error {
				if pageCount++; pageCount > 2 {
					return errors.Join(dropResult(c.Put(t.Context(), newShipment(19, "changed"))), errDown)
				}
				return send(page)
			}
		}
		return call.Serve()
	})
	var accounts []int64
	result, err := c.Export(t.Context(), client.ExportOptions{From: client.Total}, func(page []client.EncodedRow) error {
		for _, row := range page {
			accounts = append(accounts, mustDecode(t, c, row)["account_id"].(int64))
		}
		return nil
	})
	if err != nil || !slices.IsSorted(accounts) || len(slices.Compact(accounts)) != 20 || result.RowCount != 20 {
		t.Fatalf("Export returns accounts %v, %+v, %v", accounts, result, err)
	}
	if position := result.Positions[0]; len(result.Positions) != shardCount || position.Low.Position != 20 || position.High.Position != 21 {
		t.Fatalf("the positions are %+v; expected them to span both snapshots", result.Positions)
	}
}

func mustDecode(t *testing.T, c *client.Client, encoded client.EncodedRow) client.Row {
	row, err := c.DecodeRow(encoded)
	expectError(t, nil, err)
	return row
}

func TestExportFromOneReplicaStopsAtVisitorError(t *testing.T) {
	cluster, c := startCluster(t)
	expectError(t, nil, putAccounts(t.Context(), c, 20))
	cluster.SetHook(func(call *clienttest.Call) ([]byte, error) {
		if call.Node != "node-1" || call.Group != routing.ShardGroup(2) {
			t.Errorf("a call went to %s of %s", call.Node, routing.FormatGroup(call.Group))
		}
		return call.Serve()
	})
	visitCount := 0
	_, err := c.Export(t.Context(), client.ExportOptions{From: client.Shards, Shards: []int{2}, Replica: "node-1"}, func([]client.EncodedRow) error {
		visitCount++
		return errDown // a transient code must not cause a retry here
	})
	if !errors.Is(err, errDown) || visitCount != 1 {
		t.Fatalf("Export returns %v after %d visits", err, visitCount)
	}
}
