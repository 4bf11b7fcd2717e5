package postgres_test

import (
	"fmt"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func TestKeyThatFitsOnlyTheTablesOwnIndexIsReplicated(t *testing.T) {
	const insert = `INSERT INTO pages VALUES (left((SELECT string_agg(encode(sha512(($2 || n)::bytea), 'base64'), '')
		FROM generate_series(1, 60) n), 2688), $1)`
	s := newSplitInDatabases(t, icuDatabase, icuDatabase, "pages", "account",
		"CREATE TABLE pages (url text, account int, state text, PRIMARY KEY (url, account))")
	account := findShardKey(0, 0)
	s.exec(s.source, insert, account, "copied")
	s.start().exec(s.source, insert, account, "streamed")
	s.assertConverged()
	s.handOff(true)
	s.exec(s.shards[0], insert, account, "after cutover")
	for _, statement := range []string{"UPDATE pages SET state = 'read'", "DELETE FROM pages WHERE url = (SELECT min(url) FROM pages)"} {
		s.exec(s.shards[0], statement)
		s.assertConverged()
	}
	s.handOff(false)
	s.assertQuery(s.source, "SELECT count(state) FROM pages", "2")
}

func TestUpdateOfARowThatViolatesAnUnvalidatedDomainIsReplicated(t *testing.T) {
	const addConstraint = `ALTER DOMAIN postal_code ADD CHECK (VALUE ~ '^[0-9]{5}$') NOT VALID`
	s := newSplit(t, "parcels", "id", `CREATE DOMAIN postal_code AS varchar(9);
		CREATE TABLE parcels (id int PRIMARY KEY, destination postal_code, state text);
		INSERT INTO parcels SELECT generate_series(1, 20), 'unknown'`).start()
	s.exec(s.source, addConstraint)
	s.handOff(true)
	s.exec(s.shards[0], "UPDATE parcels SET state = 'sent'; UPDATE parcels SET destination = '10001' WHERE id > 15")
	s.assertConverged()
	s.handOff(false)
	s.exec(s.source, "UPDATE parcels SET state = 'returned'")
	s.assertConverged()
}

func TestNewKeyOfARowThatViolatesAnUnvalidatedDomainIsReplicated(t *testing.T) {
	s := newSplit(t, "parcels", "account_id", `CREATE DOMAIN weight AS int;
		CREATE TABLE parcels (account_id int, id int, weight weight, part_weights weight[], PRIMARY KEY (account_id, id));
		INSERT INTO parcels SELECT n, n, 0, '{0}' FROM generate_series(1, 20) n`).start()
	s.exec(s.source, `ALTER DOMAIN weight ADD CONSTRAINT is_positive CHECK (VALUE > 0) NOT VALID;
		COMMENT ON CONSTRAINT is_positive ON DOMAIN weight IS 'for new rows'`)
	s.handOff(true)
	for _, shard := range s.shards {
		s.exec(shard, "UPDATE parcels SET id = id + 100")
	}
	s.assertConverged()
	s.handOff(false)
	s.exec(s.source, "UPDATE parcels SET id = id + 100")
	s.assertConverged()
	s.assertSQLState(s.source, "UPDATE parcels SET weight = 0", "23514")
	s.assertQuery(s.source, "SELECT obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conname = 'is_positive'", "for new rows")
}

// The built-in store has nanoseconds in a timestamp, and PostgreSQL would store both keys as one.
func TestCombinedCopyStoresNoRowUnderARoundedKey(t *testing.T) {
	t.Parallel()
	s := newSource(t, requireServer(t, getSharedServer), "SELECT 1")
	var err error
	s.schema, err = schema.New(schema.Definition{Table: "scans", PrimaryKey: []string{"account", "time"}, ShardKey: "account",
		Columns: []schema.Column{{Name: "account", Type: schema.Int64}, {Name: "time", Type: schema.Timestamp}, {Name: "note", Type: schema.String}}})
	requireNoError(t, err)
	s.table = "scans"
	sink := openCopy(t, postgres.Options{URL: s.sourceURL, Schema: s.schema, ShardCount: 1}, nil)
	_, err = sink.Join(s.ctx, &change.Join{Log: change.TotalLog, Owners: []change.Ownership{{Epoch: change.InitialEpoch}}})
	requireNoError(t, err)
	encodeScan := func(fraction string) (key, value []byte) {
		builder := s.schema.NewRowBuilder()
		requireNoError(t, builder.SetJSONObject(fmt.Appendf(nil, `{"account": 1, "time": "2024-01-01T00:00:00.%sZ", "note": %[1]q}`, fraction)))
		key, err := builder.AppendKey(nil)
		requireNoError(t, err)
		return key, builder.AppendValue(nil)
	}
	writer := sink.NewChunkWriter()
	for _, fraction := range []string{"000001", "000001002"} {
		key, value := encodeScan(fraction)
		requireNoError(t, writer.Add(&change.Row{Key: key, Value: value, Version: change.Version{Epoch: change.InitialEpoch}}))
	}
	requireNoError(t, writer.Commit(s.ctx, &change.Chunk{Snapshots: []change.Snapshot{{Low: change.Version{Epoch: change.InitialEpoch}}}}))
	for index, step := range []struct {
		kind                change.RecordKind
		fraction, heldCount string
	}{{change.RecordPut, "000001003", "2"}, {change.RecordDelete, "000001002", "1"}, {change.RecordDelete, "000001003", "0"}} {
		position := uint64(index + 1)
		record := change.Record{Position: position, Kind: step.kind, Origin: change.TotalLog,
			Version: change.Version{Epoch: change.InitialEpoch, Position: position}}
		record.Key, record.Value = encodeScan(step.fraction)
		_, err = sink.Apply(s.ctx, &change.Batch{Log: change.TotalLog,
			Page: change.Page{After: position - 1, Through: position, Records: []change.Record{record}}})
		requireNoError(t, err)
		s.assertQuery(s.source, "SELECT string_agg(note, ' ') FROM scans", "000001")
		s.assertQuery(s.source, "SELECT count(*) FROM "+s.getMetadata()+".held_row", step.heldCount)
	}
}
