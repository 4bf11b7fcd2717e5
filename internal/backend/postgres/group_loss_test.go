package postgres_test

import (
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/pgroute"
)

const carriersSetup = `
CREATE TABLE carriers (id serial PRIMARY KEY, name text UNIQUE);
CREATE TABLE rates (id int PRIMARY KEY);
CREATE TABLE orders (id int PRIMARY KEY, account_id int NOT NULL, carrier_id int REFERENCES carriers, depot_id int);
CREATE TABLE depots (id int PRIMARY KEY);
ALTER TABLE orders ADD FOREIGN KEY (depot_id) REFERENCES depots NOT VALID;
INSERT INTO carriers (name) VALUES ('old'); INSERT INTO rates VALUES (1)`

const listCarriers = "SELECT string_agg(id || name, ' ' ORDER BY id) FROM carriers"

// newSplitWithLostCarriers returns a split without streams. Its source has lost commits to the reference tables, and
// an order on shard 0 refers to the lost carrier 2.
// The source's carrier 1 has oldName.
func newSplitWithLostCarriers(t *testing.T, oldName string) *orderSplit {
	t.Parallel()
	servers := &twoServerSplit{sourceServer: newPrivateServer(t), shardServer: requireServer(t, getSharedServer)}
	servers.split = newSource(t, servers.sourceServer, carriersSetup)
	s := (&orderSplit{split: servers.split, shardsURL: servers.shardServer.createDatabase(t)}).openGroup("carriers rates depots")
	s.total.DescribeGroup(s.topology)
	s.run().runCutover(handoff.Request{RelaxConstraints: true})
	s.exec(s.source, "UPDATE carriers SET name = $1", oldName)
	s.stopStreams()
	servers.createStandby(servers.sourceServer)
	s.startStreams()
	s.exec(s.source, `UPDATE carriers SET name = 'renamed' WHERE id = 1;
		INSERT INTO carriers (name) VALUES ('used'), ('unused'); UPDATE rates SET id = 2; INSERT INTO depots VALUES (7)`)
	for _, shard := range s.shards {
		s.waitForResult(shard, listCarriers, "1renamed 2used 3unused")
	}
	s.exec(s.shards[0], "INSERT INTO orders VALUES (1, $1, 2)", findShardKey(0, 0))
	s.stopStreams()
	servers.failOver(servers.sourceServer)
	return s
}

func TestWriteSidesRestoreTheReferenceRowsThatTheSourceHasLost(t *testing.T) {
	s := newSplitWithLostCarriers(t, "old")
	s.startStreams()
	for _, shard := range s.shards {
		s.waitForResult(shard, listCarriers, "1old 2used 3unused")
		s.assertQuery(shard, "SELECT string_agg(concat_ws(' ', table_name, operation, key->>'id', content), ', ' "+
			"ORDER BY table_name, operation) FROM "+s.getShardMetadata(shard)+".lost_write",
			"carriers put 1 (1,renamed), rates possible delete 1, rates put 2 (2)")
	}
	s.assertQuery(s.source, "SELECT id FROM depots", "7")
	s.moveShards(false)
	s.assertQuery(s.source, "SELECT name FROM orders JOIN carriers ON carriers.id = carrier_id", "used")
	s.exec(s.source, "INSERT INTO carriers (name) VALUES ('next')")
	s.assertQuery(s.source, listCarriers, "1old 2used 3unused 4next")
}

func TestNewReferenceRowDoesNotTakeTheKeyOfALostOne(t *testing.T) {
	s := newSplitWithLostCarriers(t, "old")
	// No stream runs, so no shard joins the source's log.
	s.waitUntil(func() error {
		_, err := s.source.Exec(s.ctx, "INSERT INTO carriers (name) VALUES ('next')")
		_, _ = s.total.GetState(s.ctx) // A call starts the confirmation, and fails until its end.
		return err
	})
	s.startStreams()
	for _, shard := range s.shards {
		s.waitForResult(shard, listCarriers, "1old 2used 3unused 4next")
	}
}

func TestReferenceInsertsStayRefusedAfterAFailedRestoration(t *testing.T) {
	s := newSplitWithLostCarriers(t, "old")
	holder, err := s.source.Begin(s.ctx)
	requireNoError(t, err)
	s.exec(holder, "LOCK carriers IN SHARE MODE")
	s.waitUntil(func() error {
		_, err := s.total.GetState(s.ctx)
		return err
	})
	s.waitForResult(s.source, "SELECT count(*) FROM "+s.getMetadata()+".ownership "+
		"WHERE confirmed_incarnation <> "+s.getMetadata()+".get_incarnation()", "0")
	requireNoError(t, holder.Rollback(s.ctx))
	const insert = "INSERT INTO carriers (name) VALUES ('next')"
	if _, err := s.source.Exec(s.ctx, insert); err == nil || !strings.Contains(err.Error(), "TS002") {
		t.Fatalf("the insert before the restoration returned error %v, expected TS002", err)
	}
	s.startStreams()
	s.waitUntil(func() error {
		_, err := s.source.Exec(s.ctx, insert)
		return err
	})
	s.assertQuery(s.source, listCarriers, "1old 2used 3unused 4next")
}

func TestWriteSideKeepsAReferencedRowThatTheSourceRejects(t *testing.T) {
	s := newSplitWithLostCarriers(t, "used")
	s.startStreams()
	s.waitForMessage(change.TotalLog, "has lost row (2) of reference table carriers")
	s.assertQuery(s.shards[0], listCarriers, "1renamed 2used 3unused")
	s.waitForRefusal(handoff.Request{Shards: []int{0}}, "reference rows")
	s.exec(s.source, "INSERT INTO carriers VALUES (2, 'again')")
	for _, shard := range s.shards {
		s.waitForResult(shard, listCarriers, "1used 2again 3unused")
	}
}

func (s *orderSplit) getShardMetadata(shard database) string {
	return pgroute.GetMetadataSchema(s.queryText(shard, "SELECT current_schema::text"), s.table)
}
