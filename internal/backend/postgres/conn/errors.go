package conn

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
	UniqueViolation  = "23505"
	objectInUse      = "55006"
	LockNotAvailable = "55P03"
	cannotConnectNow = "57P03"
	RolledBackClass  = "40"
)

// HasSQLState reports whether err is a server error whose code starts with one of prefixes.
func HasSQLState(err error, prefixes ...string) bool {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	for _, prefix := range prefixes {
		if isServerError && strings.HasPrefix(serverError.Code, prefix) {
			return true
		}
	}
	return false
}

// IsRejectedRow reports whether the table refuses a row: a data exception, a constraint, a limit or a trigger's exception.
func IsRejectedRow(err error) bool {
	_, isColumnError := errors.AsType[*schema.ColumnError](err)
	return isColumnError || HasSQLState(err, "22", "23", "44", "54", "P0") && !IsDefinitionChange(err)
}

// IsDefinitionChange reports whether the objects that a binding names may have been altered or dropped.
func IsDefinitionChange(err error) bool {
	// record_in rejects a row in text format that has another number of columns than the table.
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	return isServerError && serverError.Routine == "record_in" || HasSQLState(err, "42", "3F", "0A", "22P03", "22P04")
}

// MayDependOnBinding reports whether err is a definite failure of a statement or of a row's conversion.
func MayDependOnBinding(err error) bool {
	_, isServerError := errors.AsType[*pgconn.PgError](err)
	_, isColumnError := errors.AsType[*schema.ColumnError](err)
	return (isServerError || isColumnError) && !failure.IsTransient(err)
}

func IsConnectionError(err error) bool {
	if IsRaised(err) {
		return false
	}
	_, isNetworkError := errors.AsType[net.Error](err)
	_, isConnectError := errors.AsType[*pgconn.ConnectError](err)
	// The session has ended, and a commit that was in progress may be durable.
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	isFatal := isServerError && (serverError.SeverityUnlocalized == "FATAL" || serverError.SeverityUnlocalized == "PANIC")
	return isFatal || isNetworkError || isConnectError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) ||
		errors.Is(err, pgconn.ErrConnClosed) || errors.Is(err, errInterruptedWait) || HasSQLState(err, "08", "57", "25P03")
}

func DescribeError(err error) string {
	if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError && serverError.Detail != "" {
		return err.Error() + ": " + strings.TrimSuffix(serverError.Detail, ".")
	}
	return err.Error()
}

func IsUniqueViolation(err error) bool { return HasSQLState(err, UniqueViolation) }

// CausedError is a coded error that keeps the server's error in its chain.
type CausedError struct {
	Coded *failure.Error
	Cause error
}

func (e *CausedError) Error() string   { return e.Coded.Message }
func (e *CausedError) Unwrap() []error { return []error{e.Coded, e.Cause} }

// DescribeCause returns the message of the error that classify was given.
func DescribeCause(err error) string {
	if caused, isCaused := errors.AsType[*CausedError](err); isCaused {
		err = caused.Cause
	}
	return DescribeError(err)
}

// Classify gives an error of an idempotent operation its failure.Code.
func (p *ConnectionPools) Classify(ctx context.Context, err error) error {
	name := p.options.StoreName
	switch {
	case failure.CodeOf(err) != failure.Internal:
		return err
	case ctx.Err() != nil:
		return fmt.Errorf("%s: %w", name, ctx.Err())
	case IsConnectionError(err), HasSQLState(err, RolledBackClass, "53", "55", "25006"):
		return &CausedError{Cause: err, Coded: failure.New(failure.Unavailable, "%s: %s", name, DescribeError(err))}
	case IsDefinitionChange(err):
		p.options.OnDefinitionChange()
		return &CausedError{Cause: err, Coded: failure.New(failure.Halted, "%s: %s; tablesplit check reports what differs", name, DescribeError(err))}
	case IsRejectedRow(err):
		return &CausedError{Cause: err, Coded: failure.New(failure.Halted,
			"%s rejects a row: %s. Nothing is skipped: remove the conflict, and the stream resumes by itself", name, DescribeError(err))}
	default:
		return fmt.Errorf("%s: %w", name, err)
	}
}

const InsufficientPrivilege = "42501"

const NotNullViolation, CheckViolation, ExclusionViolation = "23502", "23514", "23P01"

const ProgramLimitExceeded = "54000"

// IsRaised reports whether err comes from a RAISE statement, whose SQLSTATE says nothing about the server.
func IsRaised(err error) bool {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	return isServerError && serverError.Routine == "exec_stmt_raise"
}
