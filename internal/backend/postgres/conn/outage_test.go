package conn

import (
	"net"
	"strings"
	"sync"
	"testing"
)

func TestSharedProbeNamesNoOtherDatabase(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			_ = connection.Close()
		}
	}()
	var tracker OutageTracker
	tracker.isDown.Store(true)
	var group sync.WaitGroup
	for name, otherName := range map[string]string{"first": "second", "second": "first"} {
		url := "postgres://owner@" + listener.Addr().String() + "/" + name + "?sslmode=disable"
		pools, err := OpenPools(PoolOptions{Url: url, ConnectionLimit: 1})
		if err != nil {
			t.Fatal(err)
		}
		defer pools.Close()
		group.Go(func() {
			if _, err := tracker.acquire(t.Context(), pools.Sink); !IsOutage(err) || strings.Contains(err.Error(), otherName) {
				t.Errorf("database %s got the error %v, expected an outage that does not name %s", name, err, otherName)
			}
		})
	}
	group.Wait()
}
