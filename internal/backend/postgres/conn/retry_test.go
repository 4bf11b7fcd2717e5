package conn

import (
	"errors"
	"io"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func TestRetryOnNewSessionRepeatsOnlyAfterAnEndedSession(t *testing.T) {
	idleTimeout := &CausedError{Cause: &pgconn.PgError{Code: "25P03"}, Coded: failure.New(failure.Unavailable, "total")}
	refusal := failure.New(failure.Refused, "the definitions differ")
	for name, results := range map[string][]error{
		"success after a stall": {idleTimeout, nil},
		"refusal after a stall": {io.ErrUnexpectedEOF, refusal},
		"lock timeout":          {&pgconn.PgError{Code: LockNotAvailable}},
		"three stalls":          {idleTimeout, idleTimeout, idleTimeout},
	} {
		attemptCount := 0
		err := RetryOnNewSession(t.Context(), func() error {
			attemptCount++
			return results[attemptCount-1]
		})
		if expected := results[len(results)-1]; attemptCount != len(results) || !errors.Is(err, expected) {
			t.Errorf("%s: got %v after %d attempts, expected %v after %d", name, err, attemptCount, expected, len(results))
		}
	}
}
