package postgres_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const exportSetup = "CREATE TABLE parcels (id int PRIMARY KEY, note text); INSERT INTO parcels VALUES (1, 'fragile')"

func TestExportThatWaitsForARewriteHasEveryRow(t *testing.T) {
	s := newSplit(t, "parcels", "id", exportSetup)
	for _, rewrite := range []string{
		"TRUNCATE parcels; INSERT INTO parcels VALUES (1, 'fragile')", "ALTER TABLE parcels ALTER note TYPE text USING note || ''",
	} {
		// The proxy holds the COPY until the rewrite has its lock or waits for it.
		rewritten := make(chan error, 1)
		store := s.openThroughProxy(func(data []byte) bool {
			if strings.Contains(string(data), "COPY (") {
				go func() {
					_, err := s.source.Exec(s.ctx, rewrite)
					rewritten <- err
				}()
				for isWaiting := false; !isWaiting && len(rewritten) == 0 && s.ctx.Err() == nil; {
					const query = "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'relation')"
					_ = s.source.QueryRow(s.ctx, query).Scan(&isWaiting)
				}
			}
			return true
		}).total
		if values, err := s.exportValues(store); err != nil || len(values) != 1 {
			t.Errorf("during %q, Export returned %d rows and error %v, expected 1 row", rewrite, len(values), err)
		}
		requireNoError(t, <-rewritten)
	}
}

// filteredWriter discards the data for which isForwarded returns false.
type filteredWriter struct {
	io.Writer
	isForwarded func(data []byte) bool
}

func (w filteredWriter) Write(data []byte) (int, error) {
	if !w.isForwarded(data) {
		return len(data), nil
	}
	return w.Writer.Write(data)
}

// openThroughProxy returns the split with stores that reach the source through a filtering proxy.
func (s *split) openThroughProxy(isForwarded func(data []byte) bool) *split {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(s.T, err)
	address := fmt.Sprint("127.0.0.1:", s.source.Config().ConnConfig.Port)
	forward := func(to, from net.Conn) {
		context.AfterFunc(s.Context(), func() { _ = to.Close() })
		_, _ = io.Copy(filteredWriter{to, isForwarded}, from)
		if isForwarded(nil) {
			_ = to.Close()
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("tcp", address); err == nil {
				go forward(server, client)
				go forward(client, server)
			}
		}
	}()
	context.AfterFunc(s.Context(), func() { _ = listener.Close() })
	other := *s
	other.sourceURL = strings.Replace(s.sourceURL, address, listener.Addr().String(), 1)
	return other.replaceStores()
}

func TestExportFailsWhenTheServerStopsResponding(t *testing.T) {
	s := newSplit(t, "parcels", "id", exportSetup)
	var isSilent atomic.Bool
	store := s.openThroughProxy(func(data []byte) bool {
		if strings.Contains(string(data), "COPY (") {
			isSilent.Store(true)
		}
		return !isSilent.Load()
	}).total
	if _, err := s.exportValues(store); !failure.Is(err, failure.Unavailable) {
		t.Fatalf("Export returned error %v, expected Unavailable", err)
	}
}

func TestExportWaitsForASlowStatement(t *testing.T) {
	s := newSplit(t, "parcels", "id", exportSetup)
	store := s.openThroughProxy(func(data []byte) bool {
		if strings.Contains(string(data), "COPY (") {
			time.Sleep(5 * time.Second)
		}
		return true
	}).total
	if values, err := s.exportValues(store); err != nil || len(values) != 1 {
		t.Fatalf("Export returned %d rows and error %v, expected 1 row", len(values), err)
	}
}

func TestExportRefusesAColumnThatAMigrationHasDropped(t *testing.T) {
	s := newSplit(t, "parcels", "id", exportSetup)
	next, err := s.schema.ApplyMigration(schema.Migration{Dropped: []string{"note"}})
	requireNoError(t, err)
	s.exec(s.source, "ALTER TABLE parcels DROP note")
	requireNoError(t, s.schema.AdoptMigrations(next.EncodeMigrations()))
	for _, table := range []*schema.Schema{s.schema, next} {
		_, err := s.total.Export(s.ctx, &change.Scan{Columns: table.ListShownColumns(false)}, func([]change.Row) error { return nil })
		if table == next && err != nil || table != next && !failure.Is(err, failure.NotReady) {
			t.Errorf("Export for revision %d returned error %v, expected NotReady only for revision 0", table.GetRevision(), err)
		}
	}
}

func TestRebuildEndsAnExportOfItsTable(t *testing.T) {
	const setup = "CREATE TABLE parcels (id int PRIMARY KEY, note text); " +
		"INSERT INTO parcels SELECT id, repeat('x', 100000) FROM generate_series(1, 1000) id"
	s := newSplit(t, "parcels", "id", setup).start()
	s.stopStreams()
	shard, isReset := s.topology.Shards[0].(postgres.Store), false
	_, err := shard.Export(s.ctx, &change.Scan{}, func([]change.Row) error {
		if isReset {
			return nil
		}
		isReset = true
		if err := shard.Reset(s.ctx, &change.Reset{Action: change.ActionRefill, Discard: true}); err != nil {
			t.Errorf("Reset during the export: %v", err)
		}
		return nil
	})
	if !failure.IsTransient(err) {
		t.Fatalf("Export returned error %v, expected a transient one", err)
	}
	if _, err := s.exportValues(shard); !failure.Is(err, failure.NotReady) {
		t.Fatalf("the export's retry returned error %v, expected NotReady", err)
	}
}
