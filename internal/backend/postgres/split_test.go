package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/backfill"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/internal/split/stream"
	"github.com/tablesplit/tablesplit/internal/split/verify"
	"github.com/tablesplit/tablesplit/internal/table/schema"
	"github.com/tablesplit/tablesplit/pgroute"
)

const shardCount = 2

// split drives a user's table and its shards, each in a database of its own, with the real reader, copy, verify and handoff.
type split struct {
	*testing.T
	ctx      context.Context
	table    string
	schema   *schema.Schema
	total    *postgres.Source
	stores   []postgres.Store
	topology *change.Topology
	// source and shards are the application's connections.
	source *pgxpool.Pool
	shards []*pgxpool.Pool

	sourceURL   string
	shardURLs   []string
	readers     map[change.LogID]*stream.Reader
	stopStreams func()
	// isPaused, unless nil, applies to the readers that start next.
	isPaused func(sink string) bool
	// isCopyDisabled makes startStreams omit the copy and the repair.
	isCopyDisabled bool
	term           uint64
}

// newSource returns a split that has only the source's database, in which setup has run.
func newSource(t *testing.T, server *testServer, setup string, databaseOptions ...string) *split {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	t.Cleanup(cancel)
	s := &split{T: t, ctx: ctx, sourceURL: server.createDatabase(t, databaseOptions...)}
	s.source = s.connect(s.sourceURL)
	s.exec(s.source, setup)
	return s
}

func newSplit(t *testing.T, table, shardKey, setup string) *split {
	t.Parallel()
	server := requireServer(t, getSharedServer)
	return newSource(t, server, setup).openStores(server, table, shardKey)
}

func (s *split) openStores(shardServer *testServer, table, shardKey string, databaseOptions ...string) *split {
	definition, err := postgres.DeriveDefinition(s.ctx, s.sourceURL, "", table, shardKey)
	requireNoError(s.T, err)
	s.schema, err = schema.New(definition)
	requireNoError(s.T, err)
	s.table = table
	for shard := range shardCount {
		s.shardURLs = append(s.shardURLs, shardServer.createDatabase(s.T, databaseOptions...))
		s.shards = append(s.shards, s.connect(s.shardURLs[shard]))
	}
	return s.replaceStores()
}

// replaceStores opens the stores as a process does when it starts.
func (s *split) replaceStores() *split {
	options := postgres.Options{URL: s.sourceURL, Schema: s.schema, ShardCount: shardCount}
	s.total = openSource(s.T, options)
	s.stores = []postgres.Store{s.total}
	var shards []change.Store
	for shard := range shardCount {
		options.URL = s.shardURLs[shard]
		store := openShard(s.T, shard, options, s.total)
		shards, s.stores = append(shards, store), append(s.stores, store)
	}
	s.topology = change.NewTopology(s.total, shards, nil)
	return s
}

func (s *split) connect(url string) *pgxpool.Pool {
	config, err := pgxpool.ParseConfig(url)
	requireNoError(s.T, err)
	config.ConnConfig.RuntimeParams["client_encoding"] = "UTF8"
	config.MaxConns, config.ShouldPing = 8, func(context.Context, pgxpool.ShouldPingParams) bool { return true }
	pool, err := pgxpool.NewWithConfig(s.ctx, config)
	requireNoError(s.T, err)
	s.Cleanup(pool.Close)
	return pool
}

type database interface {
	Exec(ctx context.Context, sql string, arguments ...any) (pgconn.CommandTag, error)
	QueryRow(ctx context.Context, sql string, arguments ...any) pgx.Row
}

func (s *split) exec(target database, statements string, arguments ...any) {
	s.Helper()
	_, err := target.Exec(s.ctx, statements, arguments...)
	requireNoError(s.T, err)
}

func (s *split) begin(pool *pgxpool.Pool, statements string) pgx.Tx {
	s.Helper()
	tx, err := pool.Begin(s.ctx)
	requireNoError(s.T, err)
	s.Cleanup(func() { _ = tx.Rollback(s.ctx) })
	s.exec(tx, statements)
	return tx
}

func (s *split) queryText(target database, query string) (text string) {
	s.Helper()
	requireNoError(s.T, target.QueryRow(s.ctx, "SELECT coalesce(("+query+")::text, '')").Scan(&text))
	return text
}

func (s *split) assertQuery(target database, query, expected string) {
	s.Helper()
	if actual := s.queryText(target, query); actual != expected {
		s.Fatalf("%s returned %q, expected %q", query, actual, expected)
	}
}

func (s *split) assertSQLState(target database, statement string, expected ...string) {
	s.Helper()
	_, err := target.Exec(s.ctx, statement)
	if serverError, _ := errors.AsType[*pgconn.PgError](err); serverError == nil || !slices.Contains(expected, serverError.Code) {
		s.Fatalf("%s returned error %v, expected SQLSTATE %v", statement, err, expected)
	}
}

// waitUntil calls check until it returns nil.
func (s *split) waitUntil(check func() error) {
	s.Helper()
	for err := check(); err != nil; err = check() {
		if deadline, _ := s.ctx.Deadline(); time.Until(deadline) < time.Second {
			s.Fatal(err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// start runs every reader and the copy, and waits until all sinks are complete.
func (s *split) start() *split {
	s.Helper()
	s.startStreams()
	s.waitUntilComplete()
	return s
}

func (s *split) startStreams() {
	ctx, cancel := context.WithCancel(s.ctx)
	var jobs sync.WaitGroup
	s.stopStreams = func() {
		cancel()
		jobs.Wait()
	}
	s.Cleanup(s.stopStreams)
	logger := slog.New(slog.NewTextHandler(s.Output(), nil))
	s.readers, s.term = map[change.LogID]*stream.Reader{}, s.term+1
	for log := change.TotalLog; log < shardCount; log++ {
		reader := stream.NewReader(stream.Options{Topology: s.topology, Log: log, Term: s.term, IsPaused: s.isPaused, Logger: logger,
			MemoryBytes: 8 << 20, SpoolDirectory: s.TempDir(), SpoolBytes: 1 << 30})
		s.readers[log] = reader
		jobs.Go(func() { _ = reader.Run(ctx) })
	}
	coordinator := backfill.NewCoordinator(backfill.Options{Topology: s.topology, RangeBytes: 1 << 20, Logger: logger})
	if !s.isCopyDisabled {
		jobs.Go(func() { _ = coordinator.Run(ctx) })
	}
	jobs.Go(func() { handoff.RunResolver(ctx, s.topology) })
	jobs.Go(func() { s.total.ReconcileWithSinksContinuously(ctx, s.topology) })
}

func (s *split) waitUntilComplete() {
	s.Helper()
	for _, target := range s.topology.Targets {
		s.waitUntil(func() error {
			state, err := target.Sink.GetState(s.ctx)
			if err == nil && (!state.IsComplete() || target.Log == change.TotalLog && len(state.Cursors) < shardCount) {
				return fmt.Errorf("%s is not complete: %+v", target.Name, state)
			}
			return err
		})
	}
}

// handOff moves every shard. On a busy machine a fence can expire, and it then tries again.
func (s *split) handOff(toShards bool) {
	s.Helper()
	s.waitUntil(func() error {
		_, err := handoff.Run(s.ctx, s.topology, handoff.Request{ToShards: toShards, RelaxConstraints: true})
		return err
	})
}

// findShardKey returns the lowest integer from first on that belongs to shard.
func findShardKey(shard, first int) int {
	for pgroute.ComputeShard(fmt.Sprint(first), shardCount) != shard {
		first++
	}
	return first
}

// waitUntilShardsEqualSource compares the rows with SQL alone.
func (s *split) waitUntilShardsEqualSource() {
	s.Helper()
	digest := "SELECT count(*) || ' ' || coalesce(sum(hashtextextended(t::text, 0)), 0) FROM " + s.table + " t"
	ofShard := " WHERE ('x' || left(encode(sha256(convert_to(" + s.schema.Definition().ShardKey + "::text, 'UTF8')), 'hex'), 8))::bit(32)::bigint %% %d = %d"
	for shard, pool := range s.shards {
		s.waitUntil(func() error {
			if expected, actual := s.queryText(s.source, digest+fmt.Sprintf(ofShard, shardCount, shard)), s.queryText(pool, digest); actual != expected {
				return fmt.Errorf("shard %d has count and hash %s, and the source has %s", shard, actual, expected)
			}
			return nil
		})
	}
}

// assertConverged waits until the shards have the source's rows, and then runs verify.
func (s *split) assertConverged() {
	s.Helper()
	s.waitUntilShardsEqualSource()
	s.waitUntilCaughtUp()
	s.waitUntilComplete()
	report, err := verify.Run(s.ctx, verify.Options{Topology: s.topology, RangeBytes: 1 << 20})
	if err != nil || report.DifferenceCount != 0 {
		s.Fatalf("verify returned %+v and error %v, expected no difference", report, err)
	}
}

// waitUntilCaughtUp waits until each sink has passed the current head of every log that owns one of its shards.
// Before that, a sink can look complete although it has yet to rejoin a log that lost records.
func (s *split) waitUntilCaughtUp() {
	s.Helper()
	for _, store := range s.stores {
		var owner *change.State
		s.waitUntil(func() (err error) { owner, err = store.GetState(s.ctx); return err })
		for _, target := range s.topology.Targets {
			var heads []change.ShardVersion
			for _, shard := range owner.Shards {
				if owner.Owns(&shard) && target.Holds(shard.Shard) {
					heads = append(heads, change.ShardVersion{Shard: shard.Shard, Version: owner.GetCheckpoint(&shard)})
				}
			}
			s.waitUntil(func() error {
				state, err := target.Sink.GetState(s.ctx)
				if err == nil && !state.HasPassed(heads...) {
					return fmt.Errorf("%s has not passed %+v: %+v", target.Name, heads, state)
				}
				return err
			})
		}
	}
}

// waitForMessage waits until the status of a log's reader contains each of parts.
func (s *split) waitForMessage(log change.LogID, parts ...string) {
	s.Helper()
	s.waitUntil(func() error {
		status := fmt.Sprintf("%+v", s.readers[log].GetStatus())
		if slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(status, part) }) {
			return fmt.Errorf("the status of log %s is %s, expected it to contain %q", log, status, parts)
		}
		return nil
	})
}

func (s *split) getMetadata() string { return pgroute.GetMetadataSchema("public", s.table) }

func (s *split) encodeRow(values map[string]any) (key, value []byte) {
	s.Helper()
	builder := s.schema.NewRowBuilder()
	requireNoError(s.T, builder.SetValues(values))
	key, err := builder.AppendKey(nil)
	requireNoError(s.T, err)
	return key, builder.AppendValue(nil)
}

// shipmentsSetup has a primary key without the shard key.
const shipmentsSetup = `
CREATE TABLE shipments (shipment_id bigint PRIMARY KEY, account_id bigint NOT NULL, note text);
INSERT INTO shipments SELECT id, id % 10, 'loaded' FROM generate_series(1, 200) id`

func newShipmentsSplit(t *testing.T) *split {
	return newSplit(t, "shipments", "account_id", shipmentsSetup)
}
