package proxy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
)

func TestCancelWaitsForTheReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &session{server: &serverConnection{}}
		s.changed.L = &s.mutex
		s.server.expectReset(request{messageType: pgwire.Execute, origin: forReset})
		start := time.Now()
		s.cancelStatement()
		if elapsed := time.Since(start); elapsed != maxResetDuration {
			t.Fatalf("the request waited %s for an unanswered reset, expected %s", elapsed, maxResetDuration)
		}
		s.server.expectReset(request{messageType: pgwire.Execute, origin: forReset})
		time.AfterFunc(time.Millisecond, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.server.requests = requestQueue{}
			s.changed.Broadcast()
		})
		start = time.Now()
		s.cancelStatement()
		if elapsed := time.Since(start); elapsed != time.Millisecond {
			t.Fatalf("the request waited %s for a reset that took 1ms", elapsed)
		}
	})
}

func TestDynamicDeallocateDoesNotEndAnotherSession(t *testing.T) {
	f := newFixture(t)
	first, second := f.connect("application_name=first"), f.connect()
	f.exec(f.connectDirectly(), "CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END'")
	f.exec(first, "SELECT run('DEALLOCATE ALL')", "SELECT 1")
	f.requireNoError(first.Close(f.ctx))
	f.requireValue(second, "SELECT 1", "1")
}
