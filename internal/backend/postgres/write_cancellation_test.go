package postgres_test

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func TestCancellationWaitsForItsRunningBatch(t *testing.T) {
	// The trigger delays the insert until the test advances the sequence.
	s := newSplit(t, "parcels", "id", `CREATE TABLE parcels (id int PRIMARY KEY); CREATE SEQUENCE started; CREATE SEQUENCE released;
		CREATE FUNCTION wait_for_release() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
			PERFORM nextval('public.started');
			WHILE pg_sequence_last_value('public.released') IS NULL LOOP PERFORM pg_sleep(0.01); END LOOP;
			RETURN NEW;
		END$$;
		CREATE TRIGGER wait_for_release BEFORE INSERT ON parcels FOR EACH ROW EXECUTE FUNCTION wait_for_release()`)
	put, request := s.newPut(1, nil), change.RequestID{Sequence: 1}
	finished := make(chan error, 1)
	go func() {
		finished <- s.total.WriteBatch(s.ctx, &change.WriteBatch{Request: request, Rows: []change.Row{{Key: put.Key, Value: put.Value}}})
	}()
	s.waitForResult(s.source, "SELECT is_called FROM started", "true")
	cancellation := change.NewCancellation(request, put.Key)
	if result, err := s.total.Write(s.ctx, cancellation); !failure.IsRowUnavailable(err) {
		t.Errorf("the cancellation returned %+v and error %v while its batch was running, expected Unavailable", result, err)
	}
	s.exec(s.source, "SELECT nextval('released')")
	requireNoError(t, <-finished)
	s.assertOutcome(s.total, cancellation, change.OutcomeCreated)
}
