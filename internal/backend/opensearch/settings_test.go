package opensearch

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/system/wait"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func TestCheckReportsWhatBreaksTheIndexAndLeavesNothing(t *testing.T) {
	client := newClient(t, newOptions(t, schema.Default(), 1))
	requireFinding := func(severity admin.Severity, fix string) {
		t.Helper()
		if finding := client.Check(t.Context()); finding.Severity != severity || !strings.Contains(finding.Fix, fix) {
			t.Errorf("got %+v, expected severity %s and a fix with %q", finding, severity, fix)
		}
		var indexes object
		path := "/" + client.options.IndexPrefix + "-*?expand_wildcards=all"
		if require(t, client.call(t.Context(), http.MethodGet, path, nil, &indexes)); len(indexes) > 0 {
			t.Errorf("%d indexes are left", len(indexes))
		}
	}
	allowExpensiveQueries := func(value any) {
		settings := object{"transient": object{"search.allow_expensive_queries": value}}
		require(t, client.call(t.Context(), http.MethodPut, "/_cluster/settings", settings, nil))
	}
	requireFinding(admin.SeverityOK, "")

	allowExpensiveQueries(false)
	requireFinding(admin.SeverityFailure, "set search.allow_expensive_queries to true")
	allowExpensiveQueries(nil)

	putUntilCleanup(t, client, "/_template/narrow", object{
		"index_patterns": client.options.IndexPrefix + "-*", "mappings": object{"_source": object{"excludes": []string{"words"}}},
	})
	requireFinding(admin.SeverityFailure, "index templates")
}

func TestTombstonesAreCollectedAfterTheConfiguredAge(t *testing.T) {
	partition, options := newCopiedPartition(t, schema.Default())
	applyRow(t, partition, &change.Row{Key: newShipment(t, 2).Key, Version: newVersion(2), Deleted: true})
	countTombstones := func() int64 {
		statistics, err := partition.GetStatistics(t.Context())
		require(t, err)
		return statistics.TombstoneCount
	}
	if count := countTombstones(); count != 1 {
		t.Fatalf("got %d tombstones, expected 1", count)
	}
	options.TombstoneAge = 50 * time.Millisecond
	client := newClient(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var collection sync.WaitGroup
	defer collection.Wait()
	defer cancel()
	collection.Go(func() { client.CollectTombstonesContinuously(ctx, slog.New(slog.NewTextHandler(t.Output(), nil))) })
	for countTombstones() > 0 {
		require(t, wait.SleepOrFail(ctx, options.TombstoneAge))
	}
}
