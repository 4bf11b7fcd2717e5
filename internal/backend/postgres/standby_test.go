package postgres_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// startUntilStandbyWait starts call, and returns once a session waits for the standby. The channel gets call's error.
func (s *split) startUntilStandbyWait(call func() error) <-chan error {
	s.Helper()
	finished := make(chan error, 1)
	go func() { finished <- call() }()
	s.waitUntil(func() error {
		if len(finished) > 0 {
			s.Fatalf("the call returned error %v, expected it to wait for the standby", <-finished)
		}
		if s.queryText(s.source, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'") == "0" {
			return errors.New("no session waits for the standby")
		}
		return nil
	})
	return finished
}

// interruptStandbyWait calls signalFunction on the sessions that wait for the standby. Their commits become visible, and a failover would lose them.
func (s *split) interruptStandbyWait(signalFunction string) {
	s.exec(s.source, "SELECT "+signalFunction+"(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
}

func (s *split) removeStandby() {
	s.exec(s.source, "ALTER SYSTEM RESET synchronous_standby_names")
	s.exec(s.source, "SELECT pg_reload_conf()")
}

func TestRetryWaitsForTheSynchronousStandby(t *testing.T) {
	s := newSplitWithAbsentStandby(t)
	requireNoError(t, s.total.Prepare(s.ctx, nil))
	s.sourceURL += "&synchronous_commit=on"
	s.replaceStores()
	key, value := s.encodeRow(map[string]any{"shipment_id": 1000, "account_id": 1, "note": "unreplicated"})
	var result change.WriteResult
	write := func() (err error) {
		result, err = s.total.Write(s.ctx, &change.Write{Request: change.RequestID{Session: [16]byte{1}, Sequence: 1}, Operation: change.OperationInsert, Key: key, Value: value})
		return err
	}
	for _, signalFunction := range []string{"pg_terminate_backend", "pg_cancel_backend"} {
		finished := s.startUntilStandbyWait(write)
		s.interruptStandbyWait(signalFunction)
		if err := <-finished; !failure.Is(err, failure.OutcomeUnknown) {
			t.Fatalf("the write returned error %v after %s, expected OutcomeUnknown", err, signalFunction)
		}
		s.waitForNote(s.source, 1000, "unreplicated")
	}
	finished := s.startUntilStandbyWait(write)
	s.removeStandby()
	if err := <-finished; err != nil || result.Outcome != change.OutcomeCreated {
		t.Fatalf("the retry returned %+v and error %v, expected the first attempt's outcome", result, err)
	}
}

func TestCommitThatTheStandbyLacksIsNotShown(t *testing.T) {
	t.Parallel()
	for name, show := range map[string]func(s *split, key []byte, start uint64) error{
		"read": func(s *split, key []byte, _ uint64) error {
			_, err := s.total.Read(s.ctx, &change.Read{Key: key})
			return err
		},
		"scan": func(s *split, _ []byte, _ uint64) error {
			_, err := s.total.Scan(s.ctx, &change.Scan{}, func([]change.Row) error { return errEnough })
			return err
		},
		"tail": func(s *split, _ []byte, start uint64) error {
			return s.total.Tail(s.ctx, start, func(change.Page) error { return errEnough })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSplitWithAbsentStandby(t)
			requireNoError(t, s.total.Retain(s.ctx, 0))
			start := s.getHead()
			committed := s.startUntilStandbyWait(func() error {
				_, err := s.source.Exec(s.ctx, "SET LOCAL synchronous_commit = on; UPDATE shipments SET note = 'unreplicated' WHERE shipment_id = 1")
				return err
			})
			s.interruptStandbyWait("pg_cancel_backend")
			requireNoError(t, <-committed)
			s.getHead()
			s.sourceURL += "&synchronous_commit=on"
			s.replaceStores()

			key, _ := s.encodeRow(map[string]any{"shipment_id": 1, "account_id": 1})
			finished := s.startUntilStandbyWait(func() error { return show(s, key, start) })
			// The waiting session may be the tail's heartbeat, which runs beside the delivery.
			select {
			case err := <-finished:
				t.Fatalf("the %s returned error %v, expected it to wait for the standby", name, err)
			case <-time.After(time.Second):
			}
			if s.removeStandby(); name == "scan" {
				s.startTail(start)
			}
			if err := <-finished; err != nil && !errors.Is(err, errEnough) {
				t.Fatal(err)
			}
		})
	}
}
