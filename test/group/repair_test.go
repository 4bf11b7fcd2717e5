package group

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/pgroute"
)

func TestEveryTableIsVerifiedAndRepaired(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.runCommands("start", "wait --until ready")
	// Each step leaves the stores equal, so they share the cluster.
	for _, step := range []struct {
		name string
		run  func(*cluster)
	}{
		{"verify names the table and the key", checkDifferences},
		{"rebuild refills every table", checkRebuild},
		{"a migration of a child reaches a paused sink", checkMigration},
		{"a truncation halts until it is resumed", checkTruncation},
		{"a gap replaces the reference tables", checkGap},
		{"the row API's delete cascades", checkRowAPI},
		{"a large transaction survives a crash of every server", checkLargeTransaction},
	} {
		t.Log(step.name)
		step.run(c)
		c.requireEqualStores()
		c.runCommands("verify")
	}
}

func checkDifferences(c *cluster) {
	account := findAccount(0)
	item := c.shards[0].queryTexts(fmt.Sprint("SELECT min(id)::text FROM items WHERE account_id = ", account))[0]
	c.shards[0].corrupt(fmt.Sprintf(`UPDATE items SET sizes = NULL WHERE id = %s; DELETE FROM accounts WHERE id = %d;
		INSERT INTO labels VALUES ('stray', 1, %[2]d); UPDATE carriers SET revision = 7 WHERE code = 'c1'`, item, account))
	c.combined.corrupt("DELETE FROM carriers WHERE code = 'c2'; INSERT INTO carriers VALUES ('stray', 'Carrier 2', 0)")
	expected := []string{
		"corrupt carriers c1 in shard/0", fmt.Sprintf("corrupt items %s/%d in shard/0", item, account),
		"extra carriers stray in copy/bi", fmt.Sprintf("extra labels stray/%d in shard/0", account),
		fmt.Sprintf("missing accounts %d in shard/0", account), "missing carriers c2 in copy/bi",
	}
	if actual := c.listDifferences(1, "verify"); !slices.Equal(actual, expected) {
		c.Fatalf("verify found %q, expected %q", actual, expected)
	}
	if actual := c.listDifferences(0, "verify --repair"); !slices.Equal(actual, expected) {
		c.Fatalf("verify --repair found %q, expected %q", actual, expected)
	}
	expectedWrite := fmt.Sprintf(`"table":"labels","row":{"account_id":%d,"code":"stray","item_id":1}`, account)
	if saved := c.readSavedWrites(); !strings.Contains(saved, expectedWrite) {
		c.Errorf("the saved writes lack %s:\n%s", expectedWrite, saved)
	}
}

// readSavedWrites removes the files of saved writes, and returns their contents.
func (c *cluster) readSavedWrites() (lines string) {
	for _, node := range c.nodes.ListNodes() {
		for _, path := range must(filepath.Glob(filepath.Join(node.DataDirectory, "lost-writes", "*.jsonl"))) {
			lines += string(must(os.ReadFile(path)))
			c.require(os.Remove(path))
		}
	}
	return lines
}

func checkRebuild(c *cluster) {
	c.shards[2].corrupt("DELETE FROM events; UPDATE items SET quantity = 0; DELETE FROM carriers WHERE code < 'c5'")
	c.runCommands("rebuild shard/2", "rebuild search", "wait --until ready")
}

// checkMigration leaves changes with the old columns in a sink's queue, and in the log, while the table is altered.
func checkMigration(c *cluster) {
	c.runCommands("pause shard/3")
	c.source.execute("UPDATE items SET sizes = '{7}' WHERE quantity = 1")
	c.source.execute("ALTER TABLE items ADD grade text NOT NULL DEFAULT 'plain', DROP sizes; ALTER TABLE carriers ADD rank int DEFAULT 3")
	c.source.execute("UPDATE items SET grade = 'fine' WHERE quantity = 2; UPDATE carriers SET rank = 1 WHERE code = 'c1'")
	c.runCommands("migrate", "resume shard/3")
}

func checkTruncation(c *cluster) {
	c.source.execute("TRUNCATE labels; INSERT INTO labels SELECT 'kept', id, account_id FROM items WHERE id = 1")
	c.waitUntil("the stream halts", func() bool {
		status, _ := c.runCommand(0, "status")
		return strings.Contains(status, "resume_stream()")
	})
	c.source.execute("SELECT " + pgroute.GetMetadataSchema("public", "shipments") + ".resume_stream()")
}

// checkGap changes a reference table while the source has no slot, and a shard is the write side.
func checkGap(c *cluster) {
	c.runCommands("cutover --shards 0 --relax-constraints")
	for _, node := range c.nodes.Config.ListNodes(config.RoleSplitter) {
		c.require(c.nodes.StopNode(c.Context(), node.Name))
	}
	const dropSlot = "SELECT pg_drop_replication_slot(slot_name)::text FROM pg_replication_slots WHERE NOT active"
	c.waitUntil("the slot is dropped", func() bool { return len(c.source.queryTexts(dropSlot)) > 0 })
	c.source.execute(`INSERT INTO carriers VALUES ('late', 'Late'); UPDATE carriers SET name = 'Spare' WHERE code = 'c3';
		UPDATE carriers SET name = 'Carrier 3' WHERE code = 'c4'; UPDATE carriers SET name = 'Carrier 4' WHERE code = 'c3'`)
	c.require(c.nodes.Start(c.Context()))
	c.runCommands("wait --until caught-up", "wait --until copied")
}

// checkRowAPI deletes a shipment with its children on each side. Only shard 0 is cut over.
func checkRowAPI(c *cluster) {
	settings := c.nodes.Config
	rows := must(client.Connect(c.Context(), client.Options{
		Addresses: settings.ListAddresses(), Token: must(settings.ReadAdminToken()), Timeout: commandTimeout,
	}))
	defer rows.Close()
	itemCount := len(listRows("items", c.source))
	for _, account := range []int{findAccount(0), findAccount(1)} {
		must(rows.Delete(c.Context(), client.Row{"shipment_id": accountCount + account - 1, "account_id": account}))
	}
	c.runCommands("wait --until caught-up")
	if deletedCount := itemCount - len(listRows("items", c.source)); deletedCount != 60 {
		c.Errorf("the source has lost %d items, expected 60", deletedCount)
	}
}

// checkLargeTransaction writes more than a batch to a child, between two changes of a reference table.
func checkLargeTransaction(c *cluster) {
	c.runCommands("rollback")
	c.source.execute(`INSERT INTO carriers VALUES ('bulk', 'Bulk'); UPDATE items SET grade = repeat('g', 300);
		UPDATE shipments SET carrier = 'bulk' WHERE carrier = 'c5'; DELETE FROM carriers WHERE code = 'c5'`)
	c.require(c.nodes.KillNodes(slices.Concat(c.nodes.ListServers(config.RoleSource), c.nodes.ListServers(config.RoleShard))...))
	c.require(c.nodes.Start(c.Context()))
	for _, restarted := range c.listStores() {
		restarted.Reset()
	}
}
