package group

import (
	"strings"
	"testing"
)

func TestPrepareGivesChildrenTheirShardKeyBeforeTheStart(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.source.execute("ALTER TABLE labels DROP account_id; CREATE TABLE notes (label text PRIMARY KEY REFERENCES labels)")
	const proposal = "--colocate labels --reference carriers --colocate notes"
	if output, _ := c.runCommand(1, "check"); !strings.Contains(output, "run `tablesplit prepare`") || !strings.Contains(output, proposal) {
		t.Fatalf("check printed %s, expected the advice to prepare and %q", output, proposal)
	}
	c.source.execute("DROP TABLE notes")
	c.runCommand(1, "start")
	c.runCommand(2, "prepare --rows-per-second -1")
	for _, expected := range []string{"Filled 4,000 rows of labels.", "Every co-located table has its shard key."} {
		if output, _ := c.runCommand(0, "prepare"); !strings.HasPrefix(output, expected) {
			t.Fatalf("prepare printed %q, expected %q", output, expected)
		}
	}
	c.runCommands("start", "wait --until ready", "cutover --relax-constraints")
	c.shards[0].execute("INSERT INTO labels SELECT 'new', min(id) FROM items")
	c.requireEqualStores()
}
