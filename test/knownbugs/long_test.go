//go:build long

package knownbugs

import "testing"

// demandingBugs are the scripts that need an idle machine, gigabytes of memory, or minutes.
var demandingBugs = []string{
	"connectors/contended-row-starves-row-api.py",
	"connectors/import-with-slow-trigger-saves-nothing.py",
	"connectors/lag-counts-finished-source.py",
	"connectors/locked-parent-row-blocks-other-accounts.py",
	"connectors/prepare-stops-row-api.py",
	"connectors/routed-insert-replaces-given-key.py",
	"connectors/routed-write-uses-old-reference-row.py",
	"connectors/row-api-rejects-new-reference-row.py",
	"connectors/silent-old-source-blocks-new-clients.py",
	"groupfaults/canary-read-deadlocks-with-stream.py",
	"groupfaults/conflict-wait-timeout-becomes-refusal.py",
	"groupfaults/cross-shard-read-misses-held-row.py",
	"groupfaults/cross-shard-read-reorders-commits.py",
	"groupfaults/cutover-after-canary-starves.py",
	"groupfaults/failover-during-cutover-blocks-proxy.py",
	"groupfaults/reset-after-reply-hangs-proxy-session.py",
	"groupfaults/restart-during-rollback-costs-repair.py",
	"groupfaults/synchronous-failover-loses-shown-rows.py",
	"groupoperator/abort-fails-proxy-writes.py",
	"groupoperator/postgresql-18-upgrade-fails-updates.py",
	"groupoperator/prepare-deadlocks-application.py",
	"groupoperator/widened-foreign-key-fails-child-writes.py",
	"orm/active-transaction-hits-idle-timeout.py",
	"orm/queries-misses-new-shard-key.py",
	"orm/statement-timeout-ignored.py",
	"pooler/concurrent-large-statements-disconnect.py",
	"pooler/idle-sessions-retain-parameters.py",
	"pooler/lock-holder-deadlocks-with-pool.py",
	"pooler/notification-burst-ends-listener.py",
	"pooler/parser-errors-block-large-statements.py",
	"proxyreports/busy-session-hits-idle-timeout.py",
	"routing/cross-shard-read-is-not-a-snapshot.py",
	"routing/upsert-inserts-duplicates.py",
	"search/wide-search-crashes-opensearch.py",
	"volume/collated-key-copy-exceeds-memory.py",
	"volume/copy-of-large-value-blocks-stream.py",
	"volume/deferrable-key-transaction-exceeds-memory.py",
	"volume/large-reference-table-never-copies.py",
	"volume/many-partitions-block-writes.py",
	"volume/many-subtransactions-stop-stream.py",
	"volume/reference-copy-goes-backward.py",
	"volume/replaced-huge-value-stops-stream.py",
	"volume/updates-of-large-row-stop-stream.py",
}

func TestDemandingBugsFailAsExpected(t *testing.T) {
	executable := prepareScripts(t)
	for _, script := range demandingBugs {
		t.Run(script, func(t *testing.T) { requireBug(t, script, executable) })
	}
}
