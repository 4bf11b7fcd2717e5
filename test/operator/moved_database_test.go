package operator

import (
	"fmt"
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgserver"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

const (
	updateShardRows = "UPDATE shipments SET status = 'moved'"
	countOwnSlots   = "SELECT count(*) FROM pg_replication_slots WHERE database = current_database()"
)

// movedShard is a cut-over shard whose URL a test points at other databases.
type movedShard struct {
	*session
	source, original sqlDatabase
	metadata         string
}

func startMovedShard(t *testing.T) *movedShard {
	s, source, shards := startSessionOnPostgreSQL(t)
	s.runCommands("start", "wait --until ready", "cutover")
	metadata := shards[0].runSQL("SELECT nspname FROM pg_namespace WHERE nspname LIKE 'tablesplit%'")
	return &movedShard{s, source, shards[0], metadata}
}

func replaceDatabaseName(address, name string) string {
	parsed := must(url.Parse(address))
	parsed.Path = "/" + name
	return parsed.String()
}

// createDatabase returns an empty database on the server of d.
func (d sqlDatabase) createDatabase(name string) sqlDatabase {
	d.runSQL("CREATE DATABASE " + name)
	return sqlDatabase{d.session, replaceDatabaseName(d.url, name)}
}

func (m *movedShard) restoreDump(from sqlDatabase, name string) sqlDatabase {
	restored, dump := from.createDatabase(name), filepath.Join(m.TempDir(), "dump")
	for _, command := range [][]string{
		{"pg_dump", "--dbname", from.url, "--format", "custom", "--file", dump}, {"pg_restore", "--dbname", restored.url, dump},
	} {
		if output, err := exec.Command(must(pgserver.FindProgram(command[0])), command[1:]...).CombinedOutput(); err != nil {
			m.Fatalf("%s: %v\n%s", command[0], err, output)
		}
	}
	m.callFunction(restored, "resume_stream")
	return restored
}

func (m *movedShard) callFunction(database sqlDatabase, name string) {
	database.runSQL(fmt.Sprintf("SELECT %s.%s()", m.metadata, name))
}

// configureDatabase restarts the nodes that connect to PostgreSQL, with another database as shard 0.
func (m *movedShard) configureDatabase(name string) {
	restartSplitters, restartGateways := m.killRole(config.RoleSplitter), m.killRole(config.RoleGateway)
	shard := &m.cluster.Config.PostgreSQL.Shards[0]
	shard.URL = replaceDatabaseName(shard.URL, name)
	m.requireNoError(m.cluster.Config.Save())
	restartSplitters()
	restartGateways()
	m.waitUntil("a splitter answers", func() bool {
		_, err := m.runProgram(executable, 0, "", "status")
		return err == nil
	})
}

func (m *movedShard) waitForConflict() {
	m.waitUntil("status names the conflict", func() bool {
		return slices.ContainsFunc(m.getStatus().Problems, func(problem string) bool {
			return strings.Contains(problem, "replace_database()")
		})
	})
}

func (d sqlDatabase) assertRefusesWrites() {
	d.Helper()
	if _, err := d.trySQL(updateShardRows); err == nil || !strings.Contains(err.Error(), "TS002") {
		d.Errorf("a write to %s returned %v, expected TS002", d.runSQL("SELECT current_database()"), err)
	}
}

func (m *movedShard) assertFeedsTotalTable(writeSide sqlDatabase, status string) {
	m.waitUntil("the database takes a write", func() bool {
		_, err := writeSide.trySQL("UPDATE shipments SET status = '" + status + "'")
		return err == nil
	})
	m.runCommands("wait --until caught-up", "verify")
	m.source.assertValue("SELECT count(*) FROM shipments WHERE status = '"+status+"'", writeSide.runSQL("SELECT count(*) FROM shipments"))
}

func TestFinishedShardMovesOnlyFromAClosedOrGivenUpDatabase(t *testing.T) {
	m := startMovedShard(t)
	m.runCommands("finish --yes")
	second := m.restoreDump(m.original, "second")
	second.assertRefusesWrites()
	m.original.runSQL(updateShardRows)
	m.configureDatabase("second")
	m.waitForConflict()
	second.assertRefusesWrites()

	m.callFunction(second, "replace_database")
	m.assertFeedsTotalTable(second, "second")
	m.original.assertRefusesWrites()
	m.original.assertValue(countOwnSlots, "0")

	m.callFunction(second, "close_database")
	second.assertRefusesWrites()
	third := m.restoreDump(second, "third")
	m.configureDatabase("third")
	m.assertFeedsTotalTable(third, "third")
	second.assertValue(countOwnSlots, "0")
}

func TestEmptyDatabaseDoesNotReplaceAWriteSide(t *testing.T) {
	m := startMovedShard(t)
	empty := m.original.createDatabase("empty")
	m.configureDatabase("empty")
	m.waitForConflict()
	if side := m.getStatus().Shards[0].WriteSide; side != "shard" {
		t.Fatalf("the write side is %s beside the shard's open database", side)
	}
	m.callFunction(empty, "replace_database")
	m.waitUntil("the total table takes the shard back", func() bool { return m.getStatus().Shards[0].WriteSide == "total" })
	m.original.assertRefusesWrites()
}

func TestShardKeepsItsDatabaseUnderAnotherHostName(t *testing.T) {
	m := startMovedShard(t)
	shard := &m.cluster.Config.PostgreSQL.Shards[0]
	if !strings.Contains(shard.URL, "127.0.0.1") {
		t.Fatalf("the URL is %s, expected one of 127.0.0.1", shard.URL)
	}
	shard.URL = strings.Replace(shard.URL, "127.0.0.1", "localhost", 1)
	m.configureDatabase(m.original.runSQL("SELECT current_database()"))
	m.assertFeedsTotalTable(m.original, "renamed")
}
