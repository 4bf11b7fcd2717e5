package postgres_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// TestClusterFromConfiguration covers the steps of check, start and abort, with the shards as schemas.
func TestClusterFromConfiguration(t *testing.T) {
	t.Parallel()
	server := requireServer(t, getSharedServer)
	s, shardsURL := newSource(t, server, shipmentsSetup), server.createDatabase(t)
	definition, err := postgres.DeriveDefinition(s.ctx, s.sourceURL, "", "shipments", "account_id")
	requireNoError(t, err)
	port := 10000
	nodes, err := config.LayOutLocalNodes(nil, func() (string, error) { port++; return fmt.Sprint("127.0.0.1:", port), nil })
	requireNoError(t, err)
	generated, err := config.Generate(config.GenerateOptions{Directory: t.TempDir(), Shards: shardCount, Schema: definition, Nodes: nodes,
		PostgreSQL: config.NewPostgreSQL(config.Database{URL: s.sourceURL}, []string{shardsURL}, shardCount)})
	requireNoError(t, err)
	generated.CombinedCopies = []config.CombinedCopy{{Name: "bi", Database: generated.PostgreSQL.Shards[0]}}
	generated.CombinedCopies[0].Schema = "bi"
	requireNoError(t, generated.Save())
	if text, err := os.ReadFile(generated.Path); err != nil || strings.Contains(string(text), server.Password) {
		t.Fatalf("%s has the password, or cannot be read: %v", generated.Path, err)
	}
	settings, err := config.Load(generated.Path)
	requireNoError(t, err)
	s.schema, err = schema.New(settings.Schema)
	requireNoError(t, err)
	var isAborted atomic.Bool
	checkSplit := func(context.Context) error { return (&lifecycle.Split{IsStarted: !isAborted.Load()}).CheckActive() }
	cluster, err := postgres.OpenCluster(settings, s.schema, checkSplit, slog.Default())
	requireNoError(t, err)
	t.Cleanup(func() { _ = cluster.Close() })
	s.total, s.topology = cluster.Total, change.NewTopology(cluster.Total, cluster.ListShardStores(), nil)
	s.topology.AddCombinedCopy("bi", cluster.Copies[0])

	shards := s.connect(shardsURL)
	s.exec(shards, "CREATE SCHEMA shard_1; CREATE TABLE shard_1.shipments (other int)")
	findings := cluster.Check(s.ctx)
	if !slices.ContainsFunc(findings, func(finding admin.Finding) bool {
		return finding.Severity == admin.SeverityFailure && strings.Contains(finding.Message, "exists already")
	}) || !failure.Is(cluster.CheckStart(s.ctx), failure.Refused) {
		t.Fatalf("the findings are %+v, expected a failure that refuses the start", findings)
	}
	stores := []postgres.Table{cluster.Shards[0], cluster.Shards[1], cluster.Copies[0], cluster.Total}
	abortTables(s, stores)
	s.exec(shards, "DROP TABLE shard_1.shipments") // Uninstall has left the table that it did not create.

	requireNoError(t, cluster.Prepare(s.ctx, s.topology))
	s.start()
	s.assertQuery(shards, "SELECT count(*) FROM ((TABLE shard_0.shipments UNION ALL TABLE shard_1.shipments) INTERSECT TABLE bi.shipments) rows", "200")
	s.stopStreams()
	for _, store := range stores {
		if err := store.Uninstall(s.ctx); !failure.Is(err, failure.Superseded) {
			t.Fatalf("the clean-up of an earlier abort returned %v, expected Superseded", err)
		}
	}
	isAborted.Store(true)
	abortTables(s, stores)
	// Neither a paused start nor a paused reader installs anything again.
	_, joinErr := cluster.Shards[0].Join(s.ctx, &change.Join{Log: change.TotalLog, ReaderTerm: 1, Position: 1})
	for _, err := range []error{joinErr, cluster.Total.Retain(s.ctx, 0), cluster.Prepare(s.ctx, s.topology)} {
		if !failure.Is(err, failure.Superseded) {
			t.Fatalf("a call after the abort returned %v, expected Superseded", err)
		}
	}
	s.assertQuery(shards, "SELECT count(*) FROM pg_class WHERE relname = 'shipments'", "0")
	s.assertQuery(s.source, "SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'tablesplit%'", "0")
}

// abortStores does to each store what an abort does.
func (s *split) abortStores(stores ...postgres.Store) { abortTables(s, stores) }

func abortTables[T postgres.Table](s *split, stores []T) {
	state, err := s.total.GetState(s.ctx)
	requireNoError(s.T, err)
	for _, store := range stores {
		stop := &change.Reset{Action: change.ActionStop, Generation: 1, Discard: postgres.Table(store) != s.total, Owners: state.ListOwners()}
		requireNoError(s.T, store.Reset(s.ctx, stop))
		requireNoError(s.T, store.Uninstall(s.ctx))
	}
}

func TestAbortNamesTheViewThatDependsOnAShard(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.stopStreams()
	s.exec(s.shards[0], "CREATE VIEW daily_report AS TABLE shipments")
	s.abortStores(s.total)
	requireNoError(t, s.stores[1].Reset(s.ctx, &change.Reset{Action: change.ActionStop, Generation: 1, Discard: true}))
	s.assertErrorContains(s.stores[1].Uninstall(s.ctx), "view daily_report depends on")
	s.exec(s.shards[0], "DROP VIEW daily_report")
	requireNoError(t, s.stores[1].Uninstall(s.ctx))
}

func TestAbortDropsThePublicationThatAnEarlierReleaseHasLeft(t *testing.T) {
	s := newShipmentsSplit(t)
	requireNoError(t, s.total.PrepareHandoff(s.ctx))
	metadata := s.getMetadata()
	s.abortStores(s.total)
	s.exec(s.source, "CREATE PUBLICATION "+metadata+"_logged")
	requireNoError(t, s.total.Uninstall(s.ctx))
	s.assertQuery(s.source, "SELECT count(*) FROM pg_publication", "0")
}
