package postgres_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
)

func openSharedPools(s *split, set *conn.PoolSet, name string, onConnect func()) *conn.ConnectionPools {
	pools, err := conn.OpenPools(conn.PoolOptions{
		Url: s.sourceURL, Set: set, ConnectionLimit: 2, ApplicationName: name, OnConnect: onConnect,
		SessionSetup: "SELECT set_config('search_path', '" + name + ", ' || current_setting('search_path'), false)",
		RemoveCause:  func(_ context.Context, _ *pgx.Conn, err error) error { return err },
	})
	requireNoError(s.T, err)
	s.Cleanup(pools.Close)
	return pools
}

func TestStoresShareASessionAndKeepTheirSettings(t *testing.T) {
	t.Parallel()
	s := newSource(t, requireServer(t, getSharedServer), "")
	var set conn.PoolSet
	var stores []*conn.ConnectionPools
	connectCounts, processIDs := make([]int, 3), map[uint32]bool{}
	for index := range connectCounts {
		stores = append(stores, openSharedPools(s, &set, fmt.Sprint("store_", index), func() { connectCounts[index]++ }))
	}
	for round := range 2 * len(stores) {
		index := round % len(stores)
		requireNoError(t, stores[index].Connect(s.ctx, stores[index].Sink, func(connection *pgx.Conn) error {
			processIDs[connection.PgConn().PID()] = true
			s.assertQuery(connection, "SELECT current_setting('application_name') || ' ' || current_setting('search_path')",
				fmt.Sprintf(`store_%d store_%[1]d, "$user", public`, index))
			return nil
		}))
		if round >= len(stores) {
			stores[index].Close()
		}
	}
	if len(processIDs) != 1 || fmt.Sprint(connectCounts) != "[1 1 1]" {
		t.Fatalf("the stores used the sessions %v, and OnConnect was called %v times", processIDs, connectCounts)
	}
}

func TestBusyStoreLeavesConnectionsForItsNeighbor(t *testing.T) {
	t.Parallel()
	s := newSource(t, requireServer(t, getSharedServer), "")
	var set conn.PoolSet
	busy, neighbor := openSharedPools(s, &set, "busy", func() {}), openSharedPools(s, &set, "neighbor", func() {})
	requireNoError(t, busy.Connect(s.ctx, busy.Sink, func(*pgx.Conn) error {
		return busy.Connect(s.ctx, busy.Sink, func(*pgx.Conn) error {
			return neighbor.Connect(s.ctx, neighbor.Sink, func(connection *pgx.Conn) error { return connection.Ping(s.ctx) })
		})
	}))
}
