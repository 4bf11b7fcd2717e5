package postgres_test

import (
	"fmt"
	"maps"
	"sync"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

type columnValues = map[string]any

// newWrite returns a write to the row with the given id, as the client encodes it.
func (s *split) newWrite(operation change.Operation, id int, values columnValues) *change.Write {
	s.Helper()
	row := columnValues{"id": id}
	maps.Copy(row, values)
	builder := s.schema.NewRowBuilder()
	requireNoError(s.T, builder.SetValues(row))
	key, err := builder.AppendKey(nil)
	requireNoError(s.T, err)
	write := &change.Write{Operation: operation, Key: key}
	if operation == change.OperationUpdate {
		write.Value = builder.AppendPatch(nil)
	} else if operation != change.OperationDelete {
		write.Value, write.OmittedColumns = builder.AppendValue(nil), builder.ListOmitted()
	}
	return write
}

func (s *split) newPut(id int, values columnValues) *change.Write {
	return s.newWrite(change.OperationPut, id, values)
}

func (s *split) newPatch(id int, values columnValues) *change.Write {
	return s.newWrite(change.OperationUpdate, id, values)
}

func (s *split) newDelete(id int) *change.Write { return s.newWrite(change.OperationDelete, id, nil) }

// assertGroupCodes commits writes, which are for one shard, as one group. A code of 0 stands for an applied write.
func (s *split) assertGroupCodes(writes []*change.Write, expected ...failure.Code) {
	s.Helper()
	// A lane starts its next group only when the callbacks of the last one have returned.
	isLaneHeld, areQueued := make(chan struct{}), make(chan struct{})
	holder := &change.Write{Operation: change.OperationDelete, Key: writes[0].Key, IfVersion: change.Version{Epoch: 99, Position: 1}}
	s.total.WriteAsync(holder, func(change.WriteResult, error) {
		close(isLaneHeld)
		<-areQueued
	})
	<-isLaneHeld
	var finished sync.WaitGroup
	for index, write := range writes {
		finished.Add(1)
		s.total.WriteAsync(write, func(result change.WriteResult, err error) {
			defer finished.Done()
			if failure.CodeOf(err) != expected[index] || err == nil && !result.Outcome.IsApplied() {
				s.Errorf("write %d returned %+v and error %v, expected code %d", index, result, err, expected[index])
			}
		})
	}
	close(areQueued)
	finished.Wait()
}

func (s *split) assertWriteCode(write *change.Write, expected failure.Code) {
	s.Helper()
	s.assertGroupCodes([]*change.Write{write}, expected)
}

func TestConstraintsSeeEveryWriteToARow(t *testing.T) {
	s := newSplit(t, "parcels", "id", `CREATE TABLE parcels (id int PRIMARY KEY, grams int CHECK (grams >= 0));
		INSERT INTO parcels SELECT generate_series(1, 4), 1;
		CREATE TABLE invoices (parcel_id int REFERENCES parcels DEFERRABLE INITIALLY DEFERRED); INSERT INTO invoices VALUES (2);
		CREATE TABLE scans (parcel_id int REFERENCES parcels ON DELETE CASCADE); INSERT INTO scans VALUES (3)`).start()
	invalid, valid := columnValues{"grams": -5}, columnValues{"grams": 7}
	s.assertGroupCodes([]*change.Write{s.newPatch(1, invalid), s.newPatch(1, valid)}, failure.Invalid, 0)
	s.assertGroupCodes([]*change.Write{s.newDelete(2), s.newPut(2, valid)}, failure.Invalid, 0)
	s.assertGroupCodes([]*change.Write{s.newDelete(3), s.newPut(3, valid)}, 0, 0)
	s.assertGroupCodes([]*change.Write{s.newPut(5, valid), s.newPatch(5, valid), s.newDelete(5)}, 0, 0, 0)
	s.assertQuery(s.source, "SELECT count(*) FROM scans", "0")
	batch := &change.WriteBatch{}
	for _, write := range []*change.Write{s.newPut(4, invalid), s.newPut(4, valid)} {
		batch.Rows = append(batch.Rows, change.Row{Key: write.Key, Value: write.Value})
	}
	if err := s.total.WriteBatch(s.ctx, batch); !failure.Is(err, failure.Invalid) {
		t.Errorf("WriteBatch returned error %v, expected Invalid", err)
	}
	s.assertQuery(s.source, "SELECT string_agg(parcels::text, ' ' ORDER BY id) FROM parcels", "(1,7) (2,7) (3,7) (4,1)")
	s.assertConverged()
}

func TestPatchAssignsOnlyItsColumns(t *testing.T) {
	s := newSplit(t, "parcels", "id", `CREATE TABLE parcels (id int PRIMARY KEY, price int, note text, repricing_count int DEFAULT 0);
		INSERT INTO parcels VALUES (1);
		CREATE FUNCTION count_repricing() RETURNS trigger LANGUAGE plpgsql
			AS 'BEGIN NEW.repricing_count = NEW.repricing_count + 1; RETURN NEW; END';
		CREATE TRIGGER count_repricing BEFORE UPDATE OF price ON parcels FOR EACH ROW EXECUTE FUNCTION count_repricing()`).start()
	s.assertGroupCodes([]*change.Write{s.newPatch(1, columnValues{"price": 1}), s.newPatch(1, columnValues{"price": 2}),
		s.newPatch(1, columnValues{"note": "new"})}, 0, 0, 0)
	s.assertQuery(s.source, "SELECT parcels FROM parcels", "(1,2,new,2)")
	// A PUT with If-Match: * is a patch of every column, some of which it omits.
	replacement := s.newPatch(1, columnValues{"price": 3, "note": nil, "repricing_count": nil})
	replacement.OmittedColumns = []int{2, 3}
	s.assertWriteCode(replacement, 0)
	s.assertQuery(s.source, "SELECT parcels FROM parcels", "(1,3,,1)")
	s.assertConverged()
}

func TestCascadeDoesNotUndoAnotherWriteOfItsGroup(t *testing.T) {
	oldParent := findShardKey(0, 1)
	child := findShardKey(0, oldParent+1)
	s := newSplit(t, "parcels", "id", fmt.Sprintf(`CREATE TABLE parcels (id int PRIMARY KEY, parent_id int REFERENCES parcels ON DELETE CASCADE);
		INSERT INTO parcels VALUES (%[1]d, NULL), (%[2]d, %[1]d), (1000, NULL)`, oldParent, child)).start()
	s.assertGroupCodes([]*change.Write{s.newPatch(child, columnValues{"parent_id": 1000}), s.newDelete(oldParent)}, 0, 0)
	s.assertQuery(s.source, "SELECT string_agg(parcels::text, ' ' ORDER BY id) FROM parcels", fmt.Sprintf("(%d,1000) (1000,)", child))
	s.assertConverged()
}

func TestWriteThatATriggerSkipsIsRefused(t *testing.T) {
	s := newSplit(t, "parcels", "id", `CREATE TABLE parcels (id int PRIMARY KEY, price numeric(5, 2), details json);
		INSERT INTO parcels VALUES (1, 1.5, '{}');
		CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE TRIGGER skip_row BEFORE UPDATE OR DELETE ON parcels FOR EACH ROW EXECUTE FUNCTION skip_row()`)
	changed, unchanged := columnValues{"price": "2"}, columnValues{"price": "1.5"}
	s.assertGroupCodes([]*change.Write{s.newPatch(1, changed), s.newPatch(1, unchanged)}, failure.Invalid, 0)
	s.assertWriteCode(s.newPut(1, changed), failure.Invalid)
	s.assertWriteCode(s.newDelete(1), failure.Invalid)
}

func TestAnyErrorOfARowFailsOnlyItsWrite(t *testing.T) {
	s := newSplit(t, "parcels", "id", `CREATE TABLE parcels (id int PRIMARY KEY, filter tsquery, error_code text);
		CREATE FUNCTION raise_code() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE USING ERRCODE = NEW.error_code; END';
		CREATE TRIGGER raise_code BEFORE INSERT ON parcels FOR EACH ROW WHEN (NEW.error_code <> '') EXECUTE FUNCTION raise_code()`)
	rejectedID := findShardKey(0, 1)
	valid := s.newPut(findShardKey(0, rejectedID+1), nil)
	s.assertGroupCodes([]*change.Write{s.newPut(rejectedID, columnValues{"filter": "a & &"}), valid}, failure.Invalid, 0)
	for code, expected := range map[string]failure.Code{"RF001": failure.Invalid, "42501": failure.Invalid,
		"55000": failure.Invalid, "08000": failure.Invalid, "40001": failure.Unavailable} {
		s.assertGroupCodes([]*change.Write{s.newPut(rejectedID, columnValues{"error_code": code}), valid}, expected, 0)
	}
}

// The trigger makes the first attempts fail as if plain SQL had inserted the row after each read, and deleted it again.
func TestPutOutlastsRacesWithPlainInserts(t *testing.T) {
	s := newSplit(t, "parcels", "id", `CREATE TABLE parcels (id int PRIMARY KEY, label text UNIQUE); CREATE SEQUENCE attempt;
		CREATE FUNCTION insert_first() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN INSERT INTO parcels SELECT NEW.id WHERE nextval(''attempt'') <= 10; RETURN NEW; END';
		CREATE TRIGGER insert_first BEFORE INSERT ON parcels FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION insert_first()`)
	s.waitUntil(func() error {
		_, err := s.total.Write(s.ctx, s.newPut(1, columnValues{"label": "taken"}))
		if err != nil && !failure.IsTransient(err) {
			t.Fatal(err)
		}
		return err
	})
	s.assertWriteCode(s.newPut(2, columnValues{"label": "taken"}), failure.Invalid)
}

func TestKeyThatAPartitionsTriggerChangesIsRefused(t *testing.T) {
	s := newSplit(t, "parcels", "id", `CREATE TABLE parcels (id int PRIMARY KEY) PARTITION BY RANGE (id);
		CREATE TABLE all_parcels PARTITION OF parcels DEFAULT;
		CREATE FUNCTION shift_id() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id = NEW.id + 1; RETURN NEW; END';
		CREATE TRIGGER shift_id BEFORE INSERT ON all_parcels FOR EACH ROW EXECUTE FUNCTION shift_id()`)
	s.assertWriteCode(s.newPut(1, nil), failure.Invalid)
}

func TestMissingObjectOfATriggerIsNoRejection(t *testing.T) {
	s := newSplit(t, "parcels", "id", `CREATE TABLE parcels (id int PRIMARY KEY);
		CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (NEW.id); RETURN NEW; END';
		CREATE TRIGGER write_audit AFTER INSERT ON parcels FOR EACH ROW EXECUTE FUNCTION write_audit()`)
	put := addIdempotencyKey(s.newPut(1, nil), "first")
	s.assertWriteCode(put, failure.Unavailable)
	s.exec(s.source, "CREATE TABLE audit (id int)")
	s.assertOutcome(s.total, put, change.OutcomeCreated)
}
