package postgres_test

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/pgroute"
)

const regionsSetup = `
CREATE TABLE countries (code text PRIMARY KEY);
CREATE TABLE regions (id serial PRIMARY KEY, name text, country text REFERENCES countries);
CREATE TABLE carriers (id serial PRIMARY KEY, name text, region_id int REFERENCES regions);
CREATE TABLE orders (id int, account_id int, carrier_id int REFERENCES carriers, PRIMARY KEY (account_id, id));
INSERT INTO regions (name) VALUES ('old')`

const regionsGroup = "carriers regions countries"

func TestLostReferenceRowsReturnWithTheirParents(t *testing.T) {
	t.Parallel()
	for name, losesRollback := range map[string]bool{"lost inserts": false, "lost rollback": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			servers := &twoServerSplit{sourceServer: newPrivateServer(t), shardServer: requireServer(t, getSharedServer)}
			servers.split = newSource(t, servers.sourceServer, regionsSetup)
			s := (&orderSplit{split: servers.split, shardsURL: servers.shardServer.createDatabase(t)}).openGroup(regionsGroup)
			s.total.DescribeGroup(s.topology)
			s.run().moveShards(true)
			s.stopStreams()
			servers.createStandby(servers.sourceServer)
			s.startStreams()
			if losesRollback {
				s.moveShards(false)
			}
			s.exec(s.source, `INSERT INTO countries VALUES ('no'); INSERT INTO regions (name, country) VALUES ('north', 'no');
				INSERT INTO carriers (name, region_id) VALUES ('lost', 2); INSERT INTO regions VALUES (50, 'unused')`)
			for _, shard := range s.shards {
				s.waitForResult(shard, listCarriers, "1lost")
			}
			s.stopStreams()
			servers.failOver(servers.sourceServer)

			// No stream runs, so only the confirmation can restore the rows.
			s.waitUntil(func() error {
				_, err := s.source.Exec(s.ctx, "INSERT INTO regions (name) VALUES ('south')")
				_, _ = s.total.GetState(s.ctx) // A call starts the confirmation, and fails until its end.
				return err
			})
			s.assertQuery(s.source, "SELECT string_agg(concat(id, name, country), ' ' ORDER BY id) FROM regions", "1old 2northno 3south")
			s.assertQuery(s.source, listCarriers, "1lost")
		})
	}
}

func TestClosedSourceRefusesReferenceWrites(t *testing.T) {
	s := newOrderSplit(t, regionsSetup, regionsGroup).install()
	closeDatabase := "SELECT " + s.getMetadata() + ".close_database()"
	s.exec(s.source, "SELECT "+s.getMetadata()+".install_fence()")
	writer := s.begin(s.source, "INSERT INTO countries VALUES ('open')")
	s.assertSQLState(s.source, "SET LOCAL lock_timeout = '10ms'; "+closeDatabase, "55P03")
	requireNoError(t, writer.Commit(s.ctx))

	reader := s.begin(s.source, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT FROM regions")
	s.exec(s.source, closeDatabase)
	s.assertSQLState(reader, "UPDATE regions SET name = 'earlier snapshot'", "40001")
	requireNoError(t, reader.Rollback(s.ctx))
	for _, statement := range []string{
		"UPDATE regions SET name = 'new'", "DELETE FROM countries", "INSERT INTO countries VALUES ('new')", "TRUNCATE countries CASCADE",
	} {
		s.assertSQLState(s.source, statement, pgroute.CodeFenced)
	}
}

func TestRetireNeedsCurrentReferenceTablesAndMovesTheirWrites(t *testing.T) {
	s := newOrderSplit(t, regionsSetup, regionsGroup)
	s.total.DescribeGroup(s.topology)
	s.run().moveShards(true)
	s.stopStreams()
	for _, store := range s.stores {
		requireNoError(t, store.Reset(s.ctx, &change.Reset{Action: change.ActionFinish, Generation: 1}))
	}
	const insert = "INSERT INTO countries VALUES ('new')"
	s.exec(s.source, insert)
	s.assertErrorContains(s.cluster.Retire(s.ctx), "differ from the source's")
	s.assertQuery(s.source, "SELECT count(*) FROM pg_replication_slots WHERE database = current_database()", "1")
	s.assertSQLState(s.shards[0], insert, "25006")

	s.exec(s.source, "DELETE FROM countries")
	requireNoError(t, s.cluster.Retire(s.ctx))
	s.assertSQLState(s.source, insert, "25006")
	for _, shard := range s.shards {
		s.exec(shard, insert)
	}
	requireNoError(t, s.cluster.Retire(s.ctx))
}
