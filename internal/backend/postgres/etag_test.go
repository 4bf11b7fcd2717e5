package postgres_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// A position also depends on the size of the WAL, so logs that start again show as positions close to each other.
func TestVersionsDoNotStartAgainAfterAnAbort(t *testing.T) {
	const splitCount, minSpread = 4, 1 << 23
	s := newSplit(t, "orders", "account_id", "CREATE TABLE orders (id bigint PRIMARY KEY, account_id int NOT NULL)")
	positions := map[uint32][]uint64{}
	writeRow := func(store postgres.Store) {
		key, value := s.encodeRow(map[string]any{"id": 1, "account_id": findShardKey(0, 0)})
		result, err := store.Write(s.ctx, &change.Write{Operation: change.OperationPut, Key: key, Value: value})
		requireNoError(t, err)
		positions[result.Version.Epoch] = append(positions[result.Version.Epoch], result.Version.Position)
	}
	for range splitCount {
		writeRow(s.start().total)
		s.handOff(true)
		writeRow(s.stores[1])
		s.handOff(false)
		s.abort()
	}
	for epoch, issued := range positions {
		if slices.Max(issued)-slices.Min(issued) < minSpread {
			t.Errorf("the first writes of epoch %d got positions %v, expected a spread of %d", epoch, issued, minSpread)
		}
	}
}

// readVersion returns the version that the write side, which is store, shows for the row with the given id.
func (s *split) readVersion(store postgres.Store, id int) (version change.Version) {
	s.Helper()
	s.waitUntil(func() error {
		result, err := store.Read(s.ctx, &change.Read{Key: s.newDelete(id).Key, OwnerOnly: true})
		version = result.Version
		return err
	})
	return version
}

func (s *split) assertVersion(store postgres.Store, id int, expected change.Version) {
	s.Helper()
	if actual := s.readVersion(store, id); actual != expected {
		s.Fatalf("row %d has version %s, expected %s", id, actual, expected)
	}
}

func addCondition(write *change.Write, version change.Version) *change.Write {
	write.IfVersion = version
	return write
}

func TestHandoffsKeepTheVersionOfAPlainSQLRow(t *testing.T) {
	s := newSplit(t, "parcels", "id", "CREATE TABLE parcels (id int PRIMARY KEY, label text UNIQUE)").start()
	id, shard := findShardKey(0, 0), s.stores[1]
	s.exec(s.source, "INSERT INTO parcels VALUES ($1, 'first'), ($2, 'taken')", id, findShardKey(1, 0))
	version := s.readVersion(s.total, id)
	s.handOff(true)
	s.assertVersion(shard, id, version)

	// The total table holds this change back at first.
	s.exec(s.shards[0], "UPDATE parcels SET label = 'taken'")
	version = s.readVersion(shard, id)
	s.waitForResult(s.source, "SELECT count(*) FROM "+s.getMetadata()+".held_row", "1")
	s.exec(s.shards[1], "DELETE FROM parcels")
	s.handOff(false)
	s.assertVersion(s.total, id, version)

	put := addCondition(s.newPut(id, columnValues{"label": "taken"}), version)
	version = s.assertOutcome(s.total, put, change.OutcomeUpdated)
	s.handOff(true)
	s.assertVersion(shard, id, version)
	s.assertOutcome(shard, put, change.OutcomePreconditionFailed)
}

func TestRestoreInOneTransactionRevivesNoVersion(t *testing.T) {
	s := newSplit(t, "parcels", "id", "CREATE TABLE parcels (id int PRIMARY KEY, note text)")
	version := s.assertOutcome(s.total, s.newPut(1, nil), change.OutcomeCreated)
	s.exec(s.source, "UPDATE parcels SET note = 'newer'")
	dump := filepath.Join(t.TempDir(), "dump")
	s.runCommand("pg_dump", "--dbname", s.sourceURL, "--format", "custom", "--file", dump)
	s.sourceURL = requireServer(t, getSharedServer).createDatabase(t)
	s.runCommand("pg_restore", "--dbname", s.sourceURL, "--single-transaction", dump)
	s.assertOutcome(s.replaceStores().total, addCondition(s.newPut(1, nil), version), change.OutcomePreconditionFailed)
}

func TestRowKeepsTheVersionThatItsWriteReturned(t *testing.T) {
	t.Parallel()
	for name, setup := range map[string]string{
		"only a key": "CREATE TABLE parcels (id int PRIMARY KEY)",
		"redundant update": `CREATE TABLE parcels (id int PRIMARY KEY, note text);
			CREATE TRIGGER skip BEFORE UPDATE ON parcels FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()`,
		"subtransaction": `CREATE TABLE parcels (id int PRIMARY KEY, note text);
			CREATE FUNCTION set_note() RETURNS trigger LANGUAGE plpgsql AS
				'BEGIN UPDATE parcels SET note = id; RETURN NULL; EXCEPTION WHEN unique_violation THEN RETURN NULL; END';
			CREATE TRIGGER set_note AFTER INSERT ON parcels FOR EACH ROW EXECUTE FUNCTION set_note()`,
	} {
		t.Run(name, func(t *testing.T) {
			s := newSplit(t, "parcels", "id", setup)
			for _, outcome := range []change.Outcome{change.OutcomeCreated, change.OutcomeUpdated} {
				s.assertVersion(s.total, 1, s.assertOutcome(s.total, s.newPut(1, nil), outcome))
			}
		})
	}
}

// sendForETag returns the ETag of write, which must be applied.
func (s *split) sendForETag(store postgres.Store, write *change.Write) change.ETag {
	s.Helper()
	write.NeedsValidator = true
	result, err := s.sendWrite(store, write)
	if err != nil || !result.Outcome.IsApplied() {
		s.Fatalf("the write returned %+v and error %v, expected it to be applied", result, err)
	}
	return change.ETag{Version: result.Version, Validator: result.Validator}
}

func TestETagOfAWriteFailsAfterTheSameContentsAreWrittenAgain(t *testing.T) {
	s := newSplit(t, "parcels", "id", "CREATE TABLE parcels (id int PRIMARY KEY, note text)")
	for _, rewrite := range []func(){
		func() { s.sendForETag(s.total, s.newPut(1, nil)) },
		func() { s.exec(s.source, "UPDATE parcels SET note = 'other'; UPDATE parcels SET note = NULL") },
	} {
		tag := s.sendForETag(s.total, s.newPut(1, nil))
		rewrite()
		conditional := addCondition(s.newPut(1, nil), tag.Version)
		conditional.IfValidator = tag.Validator
		s.assertOutcome(s.total, conditional, change.OutcomePreconditionFailed)
	}
}

func TestRepeatOnTheNewWriteSideReturnsTheFirstETag(t *testing.T) {
	s := newSplit(t, "parcels", "id", "CREATE TABLE parcels (id int PRIMARY KEY, note text)")
	copiedPut := addIdempotencyKey(s.newPut(findShardKey(0, 0), nil), "copied")
	streamedPut := addIdempotencyKey(s.newPut(findShardKey(0, 0), columnValues{"note": "second"}), "streamed")
	expected := map[*change.Write]change.ETag{copiedPut: s.sendForETag(s.total, copiedPut)}
	expected[streamedPut] = s.sendForETag(s.start().total, streamedPut)
	s.exec(s.source, "DELETE FROM parcels")
	s.handOff(true)
	for write, first := range expected {
		if repeated := s.sendForETag(s.stores[1], write); repeated != first || first.Validator == 0 {
			t.Errorf("the repeat returned %+v, expected %+v with a validator", repeated, first)
		}
	}
}

func TestSinkKeepsItsVersionWhenARewriteChangesXmin(t *testing.T) {
	s := newSplit(t, "parcels", "id", "CREATE TABLE parcels (id int PRIMARY KEY, note text)").start()
	id := findShardKey(0, 0)
	written := s.assertOutcome(s.total, s.newPut(id, nil), change.OutcomeCreated)
	s.assertConverged()
	s.exec(s.shards[0], "SET LOCAL tablesplit.writer = on; SELECT pg_logical_emit_message(true, message_prefix, 'R') FROM "+
		s.getMetadata()+".store; UPDATE parcels SET note = note")
	result, err := s.stores[1].Read(s.ctx, &change.Read{Key: s.newDelete(id).Key})
	if err != nil || result.Version != written {
		t.Fatalf("the sink shows version %s with error %v, expected %s", result.Version, err, written)
	}
}
