package postgres_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/pgroute"
)

// beginAsProcess runs statements in an open transaction, in a session that looks like one of tablesplit.
func (s *split) beginAsProcess(url, statements string) *pgx.Conn {
	connection, err := pgx.Connect(s.ctx, url)
	requireNoError(s.T, err)
	s.Cleanup(func() { _ = connection.PgConn().Conn().Close() })
	s.exec(connection, "SET application_name = "+s.getMetadata()+"; BEGIN; "+statements)
	return connection
}

func TestSessionThatIsCutOffInAPipelineLosesItsLocks(t *testing.T) {
	t.Parallel()
	// The creation of a slot waits for every open transaction of its server, so another test would be blocked too.
	server := newPrivateServer(t)
	s := newSource(t, server, shipmentsSetup)
	cluster := s.openCluster(server.createDatabase(t), shardCount)
	// The first session blocks nothing, and may only be slow.
	for _, id := range []int{2, 1} {
		pipeline := s.beginAsProcess(s.sourceURL, buildRowUpdate(id, "abandoned")).PgConn().StartPipeline(s.ctx)
		pipeline.SendQueryParams(fmt.Sprint("SELECT ", id), nil, nil, nil, nil)
		requireNoError(t, pipeline.Flush())
		s.waitForQuery(s.source, fmt.Sprintf("%s'ClientRead' AND query = 'SELECT %d'", lockWaiterQuery, id), "true")
	}
	var watcher sync.WaitGroup
	watcher.Go(func() { cluster.TerminateStalledSessionsContinuously(t.Context()) })
	t.Cleanup(watcher.Wait)
	s.exec(s.source, "SET LOCAL lock_timeout = '1min'; "+buildRowUpdate(1, "application"))
	s.assertQuery(s.source, "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND query = 'SELECT 2'", "1")
}

func TestStalledSessionsAreSoughtOncePerServer(t *testing.T) {
	t.Parallel()
	server := requireServer(t, getSharedServer)
	s, shardsURL := newSource(t, server, shipmentsSetup), server.createDatabase(t)
	cluster, shards := s.openCluster(shardsURL, 2), s.connect(shardsURL)
	for _, shard := range cluster.Shards {
		s.waitUntil(func() error {
			_, err := shard.GetState(s.ctx)
			return err
		})
	}
	stalled := s.beginAsProcess(shardsURL, "SELECT pg_advisory_xact_lock(1); SET application_name = "+pgroute.GetMetadataSchema("shard_0", s.table))
	pipeline := stalled.PgConn().StartPipeline(s.ctx)
	pipeline.SendQueryParams("SELECT 1", nil, nil, nil, nil)
	requireNoError(t, pipeline.Flush())
	var watcher sync.WaitGroup
	watcher.Go(func() { cluster.TerminateStalledSessionsContinuously(t.Context()) })
	t.Cleanup(watcher.Wait)
	s.exec(shards, "SET LOCAL lock_timeout = '1min'; SELECT pg_advisory_xact_lock(1)")
	s.assertQuery(shards, `SELECT count(*) FROM pg_stat_activity WHERE datname = current_database()
		AND query ~ 'FROM pg_stat_activity' AND application_name = '`+pgroute.GetMetadataSchema("shard_1", s.table)+"'", "0")
}

func TestReleaseIsDeliveredPastAPausedProcess(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.stopStreams()
	paused := s.beginAsProcess(s.shardURLs[0], "SELECT FROM "+s.getMetadata()+".state FOR NO KEY UPDATE")
	go func() { // Each pause is too long for a handoff, and too short for any other limit.
		for paused.Ping(s.ctx) == nil {
			time.Sleep(1500 * time.Millisecond)
		}
	}()
	var err error
	for range 10 { // A busy machine can delay the termination past a lock timeout.
		if err = s.stores[1].DeliverRelease(s.ctx, []change.Ownership{{Shard: 0, Epoch: 2}}); err == nil {
			return
		}
	}
	t.Fatal(err)
}

// startCuttingProxy returns the address of a proxy to server. Of a pipeline for which shouldCut returns true it
// passes the first message, and then nothing on that connection, not even the close.
func startCuttingProxy(t *testing.T, server *testServer, shouldCut func() bool) string {
	const syncMessage = "S\x00\x00\x00\x04"
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	forward := func(client net.Conn) {
		upstream, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", server.Port))
		if err != nil {
			_ = client.Close()
			return
		}
		defer upstream.Close()
		go func() {
			defer client.Close()
			_, _ = io.Copy(client, upstream)
		}()
		for buffer := make([]byte, 1<<16); err == nil; {
			var byteCount int
			byteCount, err = client.Read(buffer)
			if strings.HasSuffix(string(buffer[:byteCount]), syncMessage) && shouldCut() {
				_, _ = upstream.Write(buffer[:1+binary.BigEndian.Uint32(buffer[1:])])
				<-t.Context().Done()
				return
			}
			_, _ = upstream.Write(buffer[:byteCount])
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forward(client)
		}
	}()
	return listener.Addr().String()
}

func TestFenceOfALostProcessReleasesTheWriters(t *testing.T) {
	const countDrainLocks = `SELECT count(*) FROM pg_locks JOIN pg_database ON oid = database
		WHERE datname = current_database() AND locktype = 'advisory' AND mode = 'ExclusiveLock' AND objid IN (1, 1024)`
	s, server := newShipmentsSplit(t), requireServer(t, getSharedServer)
	requireNoError(t, s.total.PrepareHandoff(s.ctx))
	ctx, loseProcess := context.WithCancel(s.ctx)
	address := startCuttingProxy(t, server, func() (isDrained bool) {
		if _ = s.source.QueryRow(ctx, "SELECT ("+countDrainLocks+") > 0").Scan(&isDrained); isDrained {
			loseProcess()
		}
		return isDrained
	})
	url := strings.Replace(s.sourceURL, fmt.Sprint("127.0.0.1:", server.Port), address, 1)
	store := openSource(t, postgres.Options{URL: url, Schema: s.schema, ShardCount: shardCount})
	var driver sync.WaitGroup
	driver.Go(func() {
		for ctx.Err() == nil {
			_, _ = store.Handoff(t.Context(), fenceStep)
		}
	})
	t.Cleanup(driver.Wait)
	<-ctx.Done()
	s.waitForSQLState(s.source, "SET LOCAL lock_timeout = '30s'; "+buildUpdate(0, "application"), "")
}
