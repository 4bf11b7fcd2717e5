package postgres_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const notesSetup = "CREATE TABLE parcels (id int PRIMARY KEY, note text)"

// streamNote writes a row of shard 0 with plain SQL, and waits until the shard has it.
func (s *split) streamNote(id int, note string) {
	s.Helper()
	s.exec(s.source, "INSERT INTO parcels VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET note = $2", id, note)
	s.waitForResult(s.shards[0], fmt.Sprint("SELECT note FROM parcels WHERE id = ", id), note)
}

func (s *split) readSinkVersion(id int) change.Version {
	s.Helper()
	result, err := s.stores[1].Read(s.ctx, &change.Read{Key: s.newDelete(id).Key})
	requireNoError(s.T, err)
	return result.Version
}

func (s *split) rewriteShardRows() {
	s.exec(s.shards[0], "SET LOCAL tablesplit.writer = on; SELECT pg_logical_emit_message(true, message_prefix, 'R') FROM "+
		s.getMetadata()+".store; UPDATE "+s.table+" SET note = note")
}

func TestSinkVersionOfAPlainSQLRowOnlyRises(t *testing.T) {
	copied := findShardKey(0, 0)
	streamed := findShardKey(0, copied+1)
	other := findShardKey(0, streamed+1)
	s := newSplit(t, "parcels", "id", notesSetup+fmt.Sprintf("; INSERT INTO parcels VALUES (%d)", copied)).start()
	var previous change.Version
	for i := range 5 {
		s.streamNote(streamed, fmt.Sprint(i))
		version := s.readSinkVersion(streamed)
		s.streamNote(other, fmt.Sprint(i))
		if repeated := s.readSinkVersion(streamed); version.IsContentHash() || !previous.Less(version) || repeated != version {
			t.Fatalf("write %d has version %s and then %s, expected one version above %s", i, version, repeated, previous)
		}
		previous = version
	}
	s.assertQuery(s.shards[0], "SELECT count(*) FROM "+s.getMetadata()+".row_version", "0")
	requireNoError(t, s.stores[1].CollectGarbage(s.ctx, 0))
	s.assertQuery(s.shards[0], "SELECT count(*) <= 1 + count(DISTINCT date_trunc('minute', applied_at)) FROM "+
		s.getMetadata()+".streamed_batch", "true")
	if actual, expected := s.readSinkVersion(copied), s.readVersion(s.total, copied); actual != expected {
		t.Fatalf("the copied row has version %s, expected %s", actual, expected)
	}
	thinned := s.readSinkVersion(streamed)
	s.rewriteShardRows()
	rewritten := s.readSinkVersion(streamed)
	s.streamNote(streamed, "last")
	if last := s.readSinkVersion(streamed); thinned.Less(previous) || rewritten.Less(thinned) || !rewritten.Less(last) {
		t.Fatalf("the row had versions %s, %s, %s and %s, expected them to rise", previous, thinned, rewritten, last)
	}
}

func TestOldPatchLosesToARowWithoutAnEntry(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(*split){
		"thinned batches": func(s *split) { requireNoError(s.T, s.stores[1].CollectGarbage(s.ctx, 0)) },
		"rewritten table": (*split).rewriteShardRows,
	} {
		t.Run(name, func(t *testing.T) {
			s, id := newSplit(t, "parcels", "id", notesSetup).start(), findShardKey(0, 0)
			s.streamNote(id, "old")
			patch, err := s.total.ReadRows(s.ctx, [][]byte{s.newDelete(id).Key})
			requireNoError(t, err)
			s.streamNote(id, "new")
			s.streamNote(findShardKey(0, id+1), "other")
			disturb(s)
			requireNoError(t, s.stores[1].Repair(s.ctx, patch))
			s.assertQuery(s.shards[0], fmt.Sprint("SELECT note FROM parcels WHERE id = ", id), "new")
		})
	}
}

func TestPlainSQLChangeSupersedesTheEntryOfARowAPIWrite(t *testing.T) {
	s, id := newSplit(t, "parcels", "id", notesSetup).start(), findShardKey(0, 0)
	tag := s.sendForETag(s.total, s.newPut(id, columnValues{"note": "first"}))
	s.assertConverged()
	s.streamNote(id, "second")
	s.streamNote(id, "first")
	if version := s.readSinkVersion(id); !tag.Version.Less(version) {
		t.Fatalf("the sink shows version %s, expected one above %s", version, tag.Version)
	}
	s.handOff(true)
	conditional := addCondition(s.newPut(id, nil), tag.Version)
	conditional.IfValidator = tag.Validator
	s.assertOutcome(s.stores[1], conditional, change.OutcomePreconditionFailed)
}

func TestSinkFromADumpSavesTheWritesThatTheSourceHasLost(t *testing.T) {
	s, account := newTwoServerSplit(t), findShardKey(0, 0)
	s.stopStreams()
	s.createStandby(s.sourceServer)
	s.startStreams()
	s.exec(s.source, "INSERT INTO shipments VALUES (1001, $1, 'lost')", account)
	s.assertConverged()
	// A restore of these two tables gives their rows a new xmin, and keeps the listed transaction ids.
	dump, batches := filepath.Join(t.TempDir(), "dump"), s.getMetadata()+".streamed_batch"
	s.runCommand("pg_dump", "--dbname", s.shardURLs[0], "--data-only", "--table", batches, "--file", dump)
	s.exec(s.shards[0], "TRUNCATE "+batches)
	s.runCommand("psql", "--dbname", s.shardURLs[0], "--file", dump)
	s.rewriteShardRows()
	requireNoError(t, s.stores[1].CollectGarbage(s.ctx, 0))
	s.failOver(s.sourceServer)
	s.assertConverged()
	s.assertQuery(s.shards[0], fmt.Sprintf(listLostWrites, s.getMetadata()), "1001 lost")
}

// The total table lists the keys that do not sort by bytes, and learns those of other write sides from their entries.
func TestTotalTableScansALinguisticKeyThatAShardHasInserted(t *testing.T) {
	skipWithoutICU(t, "en-x-icu")
	s := newSplit(t, "parcels", "account_id", `CREATE TABLE parcels (code text COLLATE "en-x-icu", account_id int,
		PRIMARY KEY (code, account_id)); INSERT INTO parcels VALUES ('a', 1), ('B', 2)`).start()
	middle, _ := s.encodeRow(map[string]any{"code": "M", "account_id": 0})
	upperRange := change.KeyRange{Start: middle}
	s.countScannedRows(upperRange) // It builds the list.
	s.handOff(true)
	s.exec(s.shards[0], "INSERT INTO parcels VALUES ('z', $1)", findShardKey(0, 0))
	s.handOff(false)
	if count := s.countScannedRows(upperRange); count != 2 {
		t.Fatalf("the scan found %d rows, expected 2", count)
	}
}
