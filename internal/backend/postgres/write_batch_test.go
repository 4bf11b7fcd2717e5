package postgres_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func newBatch(puts ...*change.Write) *change.WriteBatch {
	batch := &change.WriteBatch{}
	for _, put := range puts {
		batch.Rows = append(batch.Rows, change.Row{Key: put.Key, Value: put.Value, OmittedColumns: put.OmittedColumns})
	}
	return batch
}

func TestBatchIsAppliedInItsOrder(t *testing.T) {
	t.Parallel()
	for name, setup := range map[string]string{
		"sequence": "CREATE TABLE ledger (id int PRIMARY KEY, note text, entry_number serial)",
		"trigger": `CREATE TABLE ledger (id int PRIMARY KEY, note text, entry_number int); CREATE SEQUENCE numbers;
			INSERT INTO ledger VALUES (6), (5), (2);
			CREATE FUNCTION number_entry() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.entry_number = nextval(''numbers''); RETURN NEW; END';
			CREATE TRIGGER number_entry BEFORE INSERT OR UPDATE ON ledger FOR EACH ROW EXECUTE FUNCTION number_entry()`,
	} {
		t.Run(name, func(t *testing.T) {
			s := newSplit(t, "ledger", "id", setup)
			noted := columnValues{"note": "given"}
			batch := newBatch(s.newPut(1, nil), s.newPut(2, noted), s.newPut(3, nil), s.newPut(4, noted), s.newPut(5, nil), s.newPut(6, nil))
			requireNoError(t, s.total.WriteBatch(s.ctx, batch))
			s.assertQuery(s.source, "SELECT string_agg(id::text, ' ' ORDER BY entry_number) FROM ledger", "1 2 3 4 5 6")
		})
	}
}

func TestOneBatchAtATimeWaitsForALockedRow(t *testing.T) {
	s := newSplit(t, "parcels", "id", "CREATE TABLE parcels (id int PRIMARY KEY, note text); INSERT INTO parcels VALUES (1)")
	put := s.newPut(1, columnValues{"note": "new"})
	requireNoError(t, s.total.WriteBatch(s.ctx, newBatch(put)))
	holder := s.begin(s.source, "SELECT FROM parcels FOR UPDATE")
	var batches sync.WaitGroup
	for session := range byte(6) {
		batches.Go(func() {
			batch := newBatch(put)
			batch.Request = change.RequestID{Session: [16]byte{session + 1}, Sequence: 1}
			if err := s.total.WriteBatch(s.ctx, batch); !failure.Is(err, failure.Unavailable) {
				t.Errorf("WriteBatch returned error %v, expected Unavailable", err)
			}
		})
	}
	finished := make(chan struct{})
	go func() { batches.Wait(); close(finished) }()
	s.waitUntil(func() error {
		// Each lock of a row version is one session that waits for the row, or for its turn to do so.
		const query = `SELECT count(*) > 2 FROM pg_locks WHERE locktype = 'tuple' AND relation = 'parcels'::regclass
			AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`
		if s.queryText(s.source, query) == "true" {
			t.Error("over two sessions wait for the row")
		}
		select {
		case <-finished:
			return nil
		default:
			return fmt.Errorf("the batches of %s have not ended", s.table)
		}
	})
	requireNoError(t, holder.Rollback(s.ctx))
	requireNoError(t, s.total.WriteBatch(s.ctx, newBatch(put)))
}
