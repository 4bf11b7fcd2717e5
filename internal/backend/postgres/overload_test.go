package postgres_test

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// A sink takes 5 ms for each row of this table, and an application no time.
const slowSinkSetup = `CREATE FUNCTION delay_sink() RETURNS boolean LANGUAGE sql
		RETURN pg_sleep(CASE current_setting('session_replication_role') WHEN 'replica' THEN 0.005 ELSE 0 END) IS NOT NULL;
	CREATE TABLE events (account_id int, id int, filler text CHECK (delay_sink()), PRIMARY KEY (account_id, id))`

func TestRollbackUnderOverloadLosesNoWrite(t *testing.T) {
	s := newSplit(t, "events", "account_id", slowSinkSetup).start()
	s.handOff(true)
	const insert = "INSERT INTO events SELECT $1, $2 * 10 + n, repeat('x', 20000) FROM generate_series(0, 9) n"
	writing, stopWriting := context.WithCancel(s.ctx)
	var writer sync.WaitGroup
	commitCount := 0
	writer.Go(func() {
		for wait.Sleep(writing, 20*time.Millisecond) {
			if _, err := s.shards[0].Exec(s.ctx, insert, findShardKey(0, 0), commitCount); err == nil {
				commitCount++
			}
		}
	})
	time.Sleep(time.Second)
	s.waitUntil(func() error {
		_, err := handoff.Run(s.ctx, s.topology, handoff.Request{MayHoldWrites: true})
		return err
	})
	stopWriting()
	writer.Wait()
	s.assertQuery(s.source, "SELECT count(*) / 10 FROM events", strconv.Itoa(commitCount))
}
