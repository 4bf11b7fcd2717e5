package generated

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/pgroute"
)

func findAccount(shard int) (account int) {
	for pgroute.ComputeShard(fmt.Sprint(account), shardCount) != shard {
		account++
	}
	return account
}

func TestOperatorResolvesConflictBetweenShards(t *testing.T) {
	t.Parallel()
	d := createDatabases(t, &chooser{Rand: rand.New(rand.NewPCG(0, 0))})
	d.executeSQL(d.source, `CREATE TABLE seats (id int, account int, code int CONSTRAINT one_code UNIQUE DEFERRABLE,
		PRIMARY KEY (id, account))`)
	d.startNodes("seats")
	d.runCommand("start")
	d.runCommand("wait --until copied")
	d.runCommand("verify")
	d.runHandoff("cutover --relax-constraints")
	d.executeSQL(d.shards[0], fmt.Sprintf("INSERT INTO seats VALUES (70001, %d, 7)", findAccount(0)))
	d.runCommand("wait --until caught-up")
	d.executeSQL(d.shards[1], fmt.Sprintf("INSERT INTO seats VALUES (70002, %d, 7)", findAccount(1)))

	waitForOutput := func(commandLine string, succeeds bool, parts ...string) {
		t.Helper()
		requireNoError(t, retryUntilTimeout(func() error {
			output, err := d.tryCommand(commandLine)
			if (err == nil) != succeeds {
				t.Fatalf("`%s` returned error %v, expected success to be %t:\n%s", commandLine, err, succeeds, output)
			}
			for _, part := range parts {
				if !strings.Contains(output, part) {
					return fmt.Errorf("the output of `%s` lacks %q:\n%s", commandLine, part, output)
				}
			}
			return nil
		}))
	}
	waitForOutput("status", true, "total holds back a row", "70001", "70002", "one_code", "Change or delete one row")
	waitForOutput("rollback", false, "70001", "70002")
	waitForOutput("wait --until caught-up --timeout 1s", false)
	d.runHandoff("rollback --shards 0")
	waitForOutput("verify", false, "70002")

	// Neither a stream nor a process that knew of the held row sees the correction.
	requireNoError(t, d.cluster.KillNodes("splitter-0", "splitter-1"))
	d.executeSQL(d.source, fmt.Sprintf("SELECT %s.check_key('%d'); DELETE FROM seats WHERE id = 70001",
		pgroute.GetMetadataSchema("public", "seats"), findAccount(0)))
	requireNoError(t, d.cluster.Start(t.Context()))
	requireNoError(t, retryUntilTimeout(func() error {
		return d.source.QueryRow(t.Context(), "SELECT FROM seats WHERE id = 70002").Scan()
	}))
	d.runCommand("verify")
	d.runHandoff("rollback")
	d.executeSQL(d.source, "REINDEX TABLE seats")
}

func TestCaughtUpIncludesRowsThatTheCopyHolds(t *testing.T) {
	t.Parallel()
	d := createDatabases(t, &chooser{Rand: rand.New(rand.NewPCG(0, 0))})
	d.executeSQL(d.source, fmt.Sprintf(`CREATE TABLE seats (id int, account int, PRIMARY KEY (id, account));
		INSERT INTO seats VALUES (1, %d)`, findAccount(0)))
	d.startNodes("seats")
	d.runCommand("start")
	d.runCommand("wait --until copied")
	d.executeSQL(d.shards[0], "ALTER TABLE seats ADD CONSTRAINT large_id CHECK (id > 1) NOT VALID")
	d.runCommand("pause copy")
	rebuilt, waited := make(chan error, 1), make(chan error, 1)
	go func() {
		_, err := d.tryCommand("rebuild shard/0")
		rebuilt <- err
	}()
	requireNoError(t, retryUntilTimeout(func() error {
		return d.shards[0].QueryRow(t.Context(), "SELECT WHERE NOT EXISTS (TABLE seats)").Scan()
	}))
	go func() {
		_, err := d.tryCommand("wait --until caught-up --timeout 6s")
		waited <- err
	}()
	time.Sleep(time.Second) // The wait passes the logs' heads while no row is held.
	d.runCommand("resume copy")
	requireNoError(t, <-rebuilt)
	if err := <-waited; err == nil {
		t.Fatal("the wait succeeded, although shard 0 holds back its row")
	}
	d.executeSQL(d.shards[0], "ALTER TABLE seats DROP CONSTRAINT large_id")
	d.runCommand("wait --until caught-up")
	requireNoError(t, d.shards[0].QueryRow(t.Context(), "SELECT FROM seats").Scan())
}
