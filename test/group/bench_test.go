package group

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/harness/bench"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
)

// groupWorkload writes only the newest shipments, so it repairs no damage to the first 100.
const groupWorkload = `
rows: 300
shards: 4
accounts: {count: 40, zipf: 0}
clients: 8
writes_per_second: 15
mix: {insert: 0.15, update: 0.5, delete: 0.2, reinsert: 0.15}
row_selection: {recent_share: 1}
reads_per_second: 10
searches_per_second: 1
sql_clients: {proxy: true, group: true}
baseline: 200ms
client_timeout: 1m
step_timeout: 3m
cluster: {nodes: {shard: 1, splitter: 1}, search_partitions: 1, memory: 256MiB}
steps: [copy, verify, {cutover: {shards: [1]}}, {wait: 2s}, cutover, {wait: 2s}, verify, rollback, {wait: 1s}]
faults: [{during: wait, occurrence: 2, after: 500ms, action: kill, target: all-splitters, duration: 100ms}]
`

// phaseStart matches the log line of each step after which the load has to make progress.
var phaseStart = regexp.MustCompile(`^(copy|verify|cutover|rollback)[^:]*: [0-9.]+s$`)

// waitForNewEvents returns once each of stores has an event that was stored after the call. A handoff leaves no earlier
// write in the streams, so after one this takes a write to each shard's new write side.
func (c *cluster) waitForNewEvents(stores []store) {
	c.Helper()
	firstIDs := make([]string, len(stores))
	for index, polled := range stores {
		firstIDs[index] = polled.queryTexts("SELECT pg_current_xact_id()::xid::text")[0]
	}
	for index, polled := range stores {
		c.waitUntil(polled.name+" has a new event", func() bool {
			return len(polled.queryTexts("SELECT '' FROM events WHERE xmin::text::int8 > "+firstIDs[index]+" LIMIT 1")) > 0
		})
	}
}

// One run shows that the cycle causes no anomaly, and that bench reports each kind of damage that the test causes.
func TestCycleUnderLoadHasOnlyTheInjectedAnomalies(t *testing.T) {
	t.Parallel()
	c, verifyCount, phaseCount := &cluster{T: t, nodes: &localcluster.Cluster{}}, 0, 0
	// The next step waits for this call.
	injectDamage := func(format string, arguments ...any) {
		line := fmt.Sprintf(format, arguments...)
		t.Log(line)
		if phaseStart.MatchString(line) {
			if phaseCount++; phaseCount == 1 {
				c.source = c.openStore("source", c.nodes.Config.PostgreSQL.Source)
				for shard, database := range c.nodes.Config.PostgreSQL.Shards {
					c.shards = append(c.shards, c.openStore(fmt.Sprint("shard/", shard), database))
				}
			}
			c.waitForNewEvents(append([]store{c.source}, c.shards...))
		}
		switch step, _, _ := strings.Cut(line, ":"); {
		case strings.HasPrefix(line, "starting "):
			_, directory, _ := strings.Cut(line, " in ")
			c.nodes.Config = must(config.Load(filepath.Join(directory, "cluster.yaml")))
		case step == "verify":
			if verifyCount++; verifyCount == 2 {
				c.openStore("copy", c.nodes.Config.CombinedCopies[0].Database).corrupt(`
					DELETE FROM labels WHERE item_id = (SELECT min(id) FROM items WHERE shipment_id = 3);
					UPDATE events SET carrier_id = -1 WHERE shipment_id = 5;
					UPDATE events SET updated_at = now() WHERE shipment_id = 7`)
			}
		case step == "rollback":
			c.source.execute("UPDATE pg_constraint SET convalidated = false WHERE conname = 'label_item'")
			c.shards[2].corrupt("UPDATE carriers SET revision = -1 WHERE id = 1")
		}
	}
	report := must(bench.Run(t.Context(), bench.Options{
		Spec: must(workload.Parse([]byte(groupWorkload))), IgnoresTimeBounds: true, Logf: injectDamage,
		Local: localcluster.Options{Executable: executable, StartsPostgreSQL: true, HasShardDatabases: true},
	}))
	if phaseCount != 6 {
		t.Errorf("the load made progress in %d phases, expected 6", phaseCount)
	}
	var expected []string
	for _, moment := range []string{"during the load", "at the end"} {
		expected = append(expected,
			"lost_child: "+moment+", copy/combined has an item without a label",
			"orphan: "+moment+", copy/combined has an event without its carrier: -1",
			"partial_transaction: "+moment+", copy/combined has a shipment with an item or an event of another write: 7/")
	}
	const invalidKey = "the source has a foreign key that is missing, not valid or disabled: label_item"
	expected = append(expected, "invalid_foreign_key: after a rollback, "+invalidKey, "rows of carriers in shard/2 differ",
		"rows of events in copy/combined differ", "rows of labels in copy/combined differ")
	for _, text := range expected {
		if !slices.ContainsFunc(report.Violations, func(violation string) bool { return strings.Contains(violation, text) }) {
			t.Errorf("no violation has %q", text)
		}
	}
	for _, violation := range report.Violations {
		if !slices.ContainsFunc(append(expected, invalidKey), func(text string) bool { return strings.Contains(violation, text) }) {
			t.Errorf("unexpected violation: %s", violation)
		}
	}
	for message := range report.ErrorCounts {
		// Only what needs a splitter may fail, and only as unavailable.
		if !strings.Contains(message, "TS002") {
			t.Errorf("unexpected error: %s", message)
		}
	}
	if report.IsValid || t.Failed() {
		t.Fatalf("valid is %t; the node logs are in %s", report.IsValid, report.LogDirectory)
	}
	c.require(os.RemoveAll(report.LogDirectory))
}
