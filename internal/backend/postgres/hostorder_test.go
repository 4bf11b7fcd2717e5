package postgres_test

import (
	"net"
	"net/url"
	"sync/atomic"
	"testing"
)

func TestNewConnectionsSkipTheFormerPrimary(t *testing.T) {
	s := newShipmentsSplit(t)
	formerPrimary, err := new(net.ListenConfig).Listen(s.ctx, "tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = formerPrimary.Close() })
	var attemptCount atomic.Int64
	go func() {
		for connection, err := formerPrimary.Accept(); err == nil; connection, err = formerPrimary.Accept() {
			attemptCount.Add(1)
			_ = connection.Close()
		}
	}()
	address, err := url.Parse(s.sourceURL)
	requireNoError(t, err)
	address.Host = formerPrimary.Addr().String() + "," + address.Host
	s.sourceURL = address.String()
	_, err = s.replaceStores().total.PollState(s.ctx)
	requireNoError(t, err)
	expected := attemptCount.Load()
	s.isCopyDisabled = true // A scan looks for a standby on every host.
	s.startStreams()
	s.waitForQuery(s.source, "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND backend_type = 'walsender'", "1")
	if actual := attemptCount.Load(); actual != expected || expected == 0 {
		t.Fatalf("the former primary had %d connection attempts, expected only the first connection's %d", actual, expected)
	}
}
