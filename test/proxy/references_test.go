package proxy

import (
	"fmt"
	"strings"
)

const (
	joinRate   = "SELECT max(rate) FROM shipments s, carriers c WHERE account_id = "
	updateRate = "UPDATE carriers SET rate = %d"
)

// pauseBeforeCommit pauses the stream of account {a} after the proxy has sent write's statement to the source.
func (c *freightCluster) pauseBeforeCommit(source sqlClient, write func() <-chan string) <-chan string {
	source.run("BEGIN", "LOCK carriers IN SHARE MODE")
	result := write()
	source.waitUntil("SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'carriers'::regclass AND NOT granted)")
	c.runCommand("pause", "shard/1")
	source.run("COMMIT")
	return result
}

// Once the join or the insert waits, remove its known issue.
func (c *freightCluster) testUnannouncedReferences(writer, reader sqlClient) {
	source := c.connectClient(reader, c.source.GetURL("source"))
	id := source.query("SELECT max(id) + 100 FROM carriers")
	reader.run(joinRate + "{a} => 0")
	result := c.pauseBeforeCommit(source, func() <-chan string {
		return writer.runInBackground("DO $$ BEGIN INSERT INTO carriers VALUES ("+id+", 1); COMMIT; END $$", false)
	})
	reader.waitUntil("SELECT max(rate) = 1 FROM carriers")
	reader.run(joinRate+"{a} => 0", "INSERT INTO shipments (account_id, carrier_id) VALUES ({a}, "+id+") => 23503")
	c.runCommand("resume", "shard/1")
	writer.requireResult(result, "")
	writer.run(fmt.Sprintf(updateRate, 0))
}

func (c *freightCluster) testUnacknowledgedReferences(writer, reader sqlClient) {
	source := c.connectClient(reader, c.source.GetURL("source"))
	rate, copiedID := 0, source.query("SELECT max(id) + 100 FROM carriers")
	for _, write := range []func() <-chan string{
		func() <-chan string { return writer.runInBackground(fmt.Sprintf(updateRate, rate), false) },
		func() <-chan string { return writer.runInBackground(fmt.Sprintf(updateRate, rate), true) },
		func() <-chan string {
			return writer.runInBackground(fmt.Sprintf("BEGIN; "+updateRate+"; COMMIT", rate), false)
		},
		func() <-chan string {
			result, row := make(chan string, 1), fmt.Sprint(copiedID, "\t", rate)
			go func() {
				const copyRow = "COPY carriers (id, rate) FROM STDIN"
				if _, err := writer.PgConn().CopyFrom(writer.Context(), strings.NewReader(row), copyRow); err != nil {
					result <- err.Error()
				}
				close(result)
			}()
			return result
		},
	} {
		reader.run(fmt.Sprint(joinRate, "{a} => ", rate))
		rate++
		result := c.pauseBeforeCommit(source, write)
		reader.waitUntil(fmt.Sprintf("SELECT max(rate) = %d FROM carriers", rate))
		reader.run(fmt.Sprint(joinRate, "{b} => ", rate), "UPDATE accounts SET balance = 0 WHERE id = {a} => UPDATE 1")
		reader.requireWait(joinRate + "{a}")
		c.runCommand("resume", "shard/1")
		writer.requireResult(result, "")
	}
	writer.run("LOCK carriers; "+fmt.Sprintf(updateRate, 0),
		"DECLARE unused CURSOR FOR SELECT 1; "+fmt.Sprintf(updateRate, 0)+"; FETCH unused => 1")
	// A confirmed version needs no stream.
	reader.run(joinRate + "{a} => 0")
	c.runCommand("pause", "shard/1")
	defer c.runCommand("resume", "shard/1")
	reader.run(joinRate + "{a} => 0")
}
