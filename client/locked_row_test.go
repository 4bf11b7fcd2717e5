package client_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"

	"github.com/tablesplit/tablesplit/internal/harness/clienttest"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func TestRetriesOfALockedRowDelayNoOtherWrite(t *testing.T) {
	cluster, c := startCluster(t)
	var attemptCount atomic.Int32
	isRetrying, lockedResult := make(chan struct{}), make(chan error, 1)
	cluster.SetHook(func(call *clienttest.Call) ([]byte, error) {
		if !bytes.Contains(call.Body, []byte("locked")) {
			return call.Serve()
		}
		switch attemptCount.Add(1) {
		case 1:
			return nil, errDown // This narrows the window to the locked row's write.
		case 3:
			close(isRetrying)
		}
		return nil, failure.NewRowUnavailable("the row is locked")
	})
	ctx, cancel := context.WithCancel(t.Context())
	go func() { lockedResult <- dropResult(c.Put(ctx, newShipment(7, "locked"))) }()
	<-isRetrying
	expectError(t, nil, dropResult(c.Put(t.Context(), newShipment(7, "free"))))
	if len(lockedResult) > 0 {
		t.Fatal("the second write waited until the first had timed out")
	}
	cancel()
	if err := <-lockedResult; err == nil {
		t.Fatal("the write to the locked row succeeded, expected an error")
	}
}

func TestAbandonedWriteDoesNotSerializeLaterWrites(t *testing.T) {
	cluster, c := startCluster(t)
	arrivals, isUnlocked := make(chan struct{}, 16), make(chan struct{})
	defer close(isUnlocked)
	cluster.SetHook(func(call *clienttest.Call) ([]byte, error) {
		if bytes.Contains(call.Body, []byte("locked")) {
			arrivals <- struct{}{}
			<-isUnlocked
		}
		return call.Serve()
	})
	lockedResult := make(chan error, 1)
	for range 2 {
		ctx, cancel := context.WithCancel(t.Context())
		go func() { lockedResult <- dropResult(c.Put(ctx, newShipment(7, "locked"))) }()
		<-arrivals
		expectError(t, nil, dropResult(c.Put(t.Context(), newShipment(7, "free"))))
		if len(lockedResult) > 0 {
			t.Error("the second write waited until the first had timed out")
		}
		cancel()
		if err := <-lockedResult; err == nil {
			t.Fatal("the abandoned write succeeded, expected an error")
		}
	}
}
