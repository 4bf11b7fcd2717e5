package postgres

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// SQLSTATE codes and classes.
const (
	uniqueViolation  = "23505"
	objectInUse      = "55006"
	lockNotAvailable = "55P03"
	cannotConnectNow = "57P03"
	rolledBackClass  = "40"
)

// hasSQLState reports whether err is a server error whose code starts with one of prefixes.
func hasSQLState(err error, prefixes ...string) bool {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	for _, prefix := range prefixes {
		if isServerError && strings.HasPrefix(serverError.Code, prefix) {
			return true
		}
	}
	return false
}

// isRejectedRow reports whether the table refuses a row: a data exception, a constraint, a limit or a trigger's exception.
func isRejectedRow(err error) bool {
	_, isColumnError := errors.AsType[*schema.ColumnError](err)
	return isColumnError || hasSQLState(err, "22", "23", "44", "54", "P0") && !isDefinitionChange(err)
}

// isDefinitionChange reports whether the objects that a binding names may have been altered or dropped.
func isDefinitionChange(err error) bool {
	// record_in rejects a row in text format that has another number of columns than the table.
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	return isServerError && serverError.Routine == "record_in" || hasSQLState(err, "42", "3F", "0A", "22P03", "22P04")
}

// mayDependOnBinding reports whether err is a definite failure of a statement or of a row's conversion.
func mayDependOnBinding(err error) bool {
	_, isServerError := errors.AsType[*pgconn.PgError](err)
	_, isColumnError := errors.AsType[*schema.ColumnError](err)
	return (isServerError || isColumnError) && !failure.IsTransient(err)
}

func isConnectionError(err error) bool {
	if isRaised(err) {
		return false
	}
	_, isNetworkError := errors.AsType[net.Error](err)
	_, isConnectError := errors.AsType[*pgconn.ConnectError](err)
	// The session has ended, and a commit that was in progress may be durable.
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	isFatal := isServerError && (serverError.SeverityUnlocalized == "FATAL" || serverError.SeverityUnlocalized == "PANIC")
	return isFatal || isNetworkError || isConnectError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) ||
		errors.Is(err, pgconn.ErrConnClosed) || errors.Is(err, errInterruptedWait) || hasSQLState(err, "08", "57", "25P03")
}

func describeError(err error) string {
	if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError && serverError.Detail != "" {
		return err.Error() + ": " + strings.TrimSuffix(serverError.Detail, ".")
	}
	return err.Error()
}

func isUniqueViolation(err error) bool { return hasSQLState(err, uniqueViolation) }

// causedError is a coded error that keeps the server's error in its chain.
type causedError struct {
	coded *failure.Error
	cause error
}

func (e *causedError) Error() string   { return e.coded.Message }
func (e *causedError) Unwrap() []error { return []error{e.coded, e.cause} }

// describeCause returns the message of the error that classify was given.
func describeCause(err error) string {
	if caused, isCaused := errors.AsType[*causedError](err); isCaused {
		err = caused.cause
	}
	return describeError(err)
}

// classify gives an error of an idempotent operation its failure.Code.
func (p *connectionPools) classify(ctx context.Context, err error) error {
	s := p.store
	switch {
	case failure.CodeOf(err) != failure.Internal:
		return err
	case ctx.Err() != nil:
		return fmt.Errorf("%s: %w", s.name, ctx.Err())
	case isConnectionError(err), hasSQLState(err, rolledBackClass, "53", "55", "25006"):
		return &causedError{cause: err, coded: failure.New(failure.Unavailable, "%s: %s", s.name, describeError(err))}
	case isDefinitionChange(err):
		s.binder.dropBinding()
		return &causedError{cause: err, coded: failure.New(failure.Halted, "%s: %s; tablesplit check reports what differs", s.name, describeError(err))}
	case isRejectedRow(err):
		return &causedError{cause: err, coded: failure.New(failure.Halted,
			"%s rejects a row: %s. Nothing is skipped: remove the conflict, and the stream resumes by itself", s.name, describeError(err))}
	default:
		return fmt.Errorf("%s: %w", s.name, err)
	}
}
