package rowapi

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/apply"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/pgroute"
)

// These limit how often a unique violation without a conflicting row counts as a race. A trigger or a default that
// causes the conflict does so every time, and so do two rows of a batch that conflict with each other.
const maxInsertRaceCount, maxBatchInsertRaceCount = 50, 3

// newRejection returns the error for a write that the table refuses because of its own values.
func newRejection(cause error) error {
	return &conn.CausedError{Cause: cause, Coded: failure.New(failure.Invalid, "the table rejects the row: %s", conn.DescribeCause(cause))}
}

// rejectRow is newRejection for an error of the server. The detail of a foreign key's violation names the other table.
func (g *writeGroup) rejectRow(cause error) error {
	const foreignKeyViolation = "23503"
	rejection := newRejection(cause)
	serverError, isServerError := errors.AsType[*pgconn.PgError](cause)
	if isServerError && serverError.Code == foreignKeyViolation && hasQuotedName(serverError.Detail, g.Table.Name) {
		failure.MarkMissingReference(rejection)
	}
	return rejection
}

// hasQuotedName reports whether message has name in quotation marks, which depend on the server's language.
func hasQuotedName(message, name string) bool {
	parts := strings.FieldsFunc(message, func(character rune) bool { return strings.ContainsRune(`"«»„“”`, character) })
	return slices.ContainsFunc(parts, func(part string) bool { return strings.TrimSpace(part) == name })
}

var errRepeatedRejection = failure.New(failure.Invalid,
	"the table rejected this write when it was first sent; use a new idempotency key to try it again")

// needsRejectionReceipt reports whether a finished request was refused, and could be applied if the client repeated it.
func (r *RowService) needsRejectionReceipt(finished *request) bool {
	_, isRejection := errors.AsType[*conn.CausedError](finished.err)
	return isRejection && failure.Is(finished.err, failure.Invalid) && finished.Request.IsKeyed() && finished.rejection == nil
}

// getAnswer returns what the client of a finished request gets.
func (r *request) getAnswer() (change.WriteResult, error) {
	if r.err == nil && r.result.Outcome == change.OutcomeRejected {
		return change.WriteResult{}, cmp.Or[error](r.rejection, errRepeatedRejection)
	}
	result := r.result
	if !r.NeedsValidator {
		result.Validator = 0
	}
	return result, r.err
}

// isRetryRequest reports whether err is a conflict between transactions, or a trigger's request for another attempt.
func isRetryRequest(err error) bool {
	return conn.HasSQLState(err, conn.RolledBackClass, conn.LockNotAvailable, pgroute.CodeFenced)
}

// isRowFault reports whether an error of the statement that writes a row would recur. Types and triggers can use any
// SQLSTATE, so it lists those that do not depend on the row.
func isRowFault(err error) bool {
	const readOnly, dataCorrupted, indexCorrupted = "25006", "XX001", "XX002"
	if _, isServerError := errors.AsType[*pgconn.PgError](err); !isServerError || isRetryRequest(err) {
		return false
	}
	// A migration may have renamed an object that a trigger uses: a table, column, function, type or schema.
	isObjectMissing := conn.HasSQLState(err, "42P01", "42703", "42883", "42704", "3F")
	return conn.IsRaised(err) || !isObjectMissing && !conn.IsConnectionError(err) &&
		!conn.HasSQLState(err, "53", "55", "58", readOnly, dataCorrupted, indexCorrupted)
}

// hasLostInsertRace reports whether violation comes from a row with the request's own key, which plain SQL inserted
// after the group's read. That row may be gone again, so the evidence is that no row with another key conflicts.
func (g *writeGroup) hasLostInsertRace(ctx context.Context, violation error) (hasLost bool) {
	var inserted []change.Row
	for _, row := range slices.Concat(g.segments...) {
		if !row.wasLive {
			inserted = append(inserted, row.Row)
		}
	}
	serverError, _ := errors.AsType[*pgconn.PgError](violation)
	first := g.requests[0]
	first.insertRaceCount++
	if len(inserted) == 0 || first.insertRaceCount > maxInsertRaceCount ||
		len(g.requests) > 1 && first.insertRaceCount > maxBatchInsertRaceCount {
		return false
	}
	err := g.store.Binder.ConnectBound(ctx, g.store.Pools.Application, func(connection *pgx.Conn, bound *meta.Binding) error {
		err := connection.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_index JOIN pg_class ON oid = indexrelid
			WHERE indrelid = ANY(ARRAY(`+catalog.TableRelations+`)) AND relname = $2::text)`, bound.Table.OID, serverError.ConstraintName).Scan(&hasLost)
		if !hasLost {
			return err
		}
		constraints, err := catalog.ListConstraints(ctx, connection, bound.Table)
		if err != nil {
			return err
		}
		constraints = slices.DeleteFunc(constraints, func(c catalog.Constraint) bool { return len(c.Expressions) == 0 })
		t := &meta.Transaction{Binding: bound, Connection: connection, Batch: &pgx.Batch{}}
		conflicts, err := apply.QueryConflicts(ctx, t, constraints, apply.ProposedRows, inserted)
		hasLost = len(conflicts) == 0
		return err
	})
	return hasLost && err == nil || failure.IsTransient(err)
}
