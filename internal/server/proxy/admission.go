package proxy

import (
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/source"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

var errSourceIsStale = &pgconn.PgError{
	Code:    pgwire.StatementRefused,
	Message: "the batch began before the split, and the source is no longer the confirmed write side of every shard",
	Hint:    "Retry the transaction.",
}

// fenceCodes are the errors of a write that meets a handoff.
var fenceCodes = []string{"TS001", "TS002", "TS004"}

// admitStatement decides whether a statement runs, and where. If it does, the session then has a server connection
// that is ready for it. If it does not, it has been answered. arguments is the end of its Bind, if it has one.
func (s *session) admitStatement(messageType byte, statement *sqltext.Statement, arguments []byte) (bool, error) {
	if isCurrent, err := s.requireCurrentSource(messageType, statement); !isCurrent {
		return false, err
	}
	if err := s.refreshCatalog(statement); err != nil {
		return false, err
	}
	if s.isCancelPending {
		return false, errCanceled
	}
	if _, err := s.acquireServer(); err != nil || s.isSkipping() {
		return false, err
	}
	s.recordEffects(statement, arguments)
	if err := s.prepareAliases(messageType, statement); err != nil {
		return false, err
	}
	return !s.isSkipping(), nil
}

// requireCurrentSource refuses a statement that could read old rows.
func (s *session) requireCurrentSource(messageType byte, statement *sqltext.Statement) (isCurrent bool, err error) {
	if err := s.checkOwnership(); err != nil {
		return false, err
	}
	if s.isSourceStale && statement.Flags&sqltext.MayUseTables != 0 {
		s.proxy.metrics.refusedStatementCount.Add(1)
		return false, s.refuse(messageType, errSourceIsStale)
	}
	return true, nil
}

// checkOwnership must precede each message that can take a snapshot. Above read committed that snapshot serves the
// whole transaction, so isSourceStale holds until the transaction ends.
func (s *session) checkOwnership() error {
	if s.routing.isActive {
		return nil
	}
	ownership, err := s.readOwnership()
	if err != nil {
		return err
	}
	s.isSourceStale = s.isSourceStale || !ownership.OwnsEveryShard()
	return nil
}

// readOwnership returns the ownership at some instant after the current message has arrived.
func (s *session) readOwnership() (*source.Ownership, error) {
	guard := s.proxy.source.Ownership
	last, hasLease := guard.GetLast()
	if hasLease || s.hasCheckedOwnership {
		return last, nil
	}
	err := s.querySource(func() (err error) {
		last, err = guard.Check()
		return err
	})
	s.hasCheckedOwnership = err == nil
	return last, err
}

// querySource runs one of the proxy's own queries for a statement. It waits for a source that restarts or fails over.
func (s *session) querySource(query func() error) error {
	err := s.runUnlocked(func() error {
		return s.proxy.database.retryWhileUnavailable(s.isAbandoningWait, func() (bool, error) { return true, query() })
	})
	if err == nil || s.failure != nil {
		return err
	}
	if s.isCancelPending {
		return errCanceled
	}
	s.proxy.options.Logger.Warn("the proxy cannot query the source", "error", err)
	return pgwire.NewError(pgwire.ConnectionFailure, "the proxy cannot query the source; its log has the cause")
}

func (s *session) refreshCatalog(statement *sqltext.Statement) error {
	catalog := s.proxy.source.Catalog
	if statement.Flags&sqltext.MayUseTables == 0 || catalog.IsCurrent(statement) {
		return nil
	}
	return s.querySource(func() error { return catalog.Refresh(statement) })
}

// translateError changes the code of an error that one server would not have raised, in place.
func (s *session) translateError(body []byte) {
	const undefinedSequenceValue = "55000"
	code, sequences := pgwire.FindErrorField(body, 'C'), &s.state.sequences
	if slices.Contains(fenceCodes, string(code)) ||
		string(code) == undefinedSequenceValue && sequences.isRead && sequences.mayBeLost {
		copy(code, pgwire.StatementRefused)
	}
}
