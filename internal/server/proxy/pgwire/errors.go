package pgwire

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// The SQLSTATEs that the proxy raises.
const (
	ConnectionFailure    = "08006"
	ProtocolViolation    = "08P01"
	FeatureNotSupported  = "0A000"
	InvalidAuthorization = "28000"
	InvalidPassword      = "28P01"
	InvalidCatalogName   = "3D000"
	OutOfMemory          = "53200"
	TooManyConnections   = "53300"
	ProgramLimitExceeded = "54000"
	QueryCanceled        = "57014"
	AdminShutdown        = "57P01"
	CannotConnectNow     = "57P03"
	// StatementRefused means that the proxy cannot give the right answer, and that nothing was applied.
	StatementRefused = "TS005"
)

// The severities of an ErrorResponse. The connection ends after SeverityFatal.
const (
	SeverityError = "ERROR"
	SeverityFatal = "FATAL"
)

// NewError returns an error for the client.
func NewError(code, format string, arguments ...any) *pgconn.PgError {
	return &pgconn.PgError{Severity: SeverityError, Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// GetCode returns the SQLSTATE of err, or "".
func GetCode(err error) string {
	if known, isKnown := errors.AsType[*pgconn.PgError](err); isKnown {
		return known.Code
	}
	return ""
}

// AppendError appends an ErrorResponse. An error without a SQLSTATE becomes ConnectionFailure.
func AppendError(output []byte, severity string, err error) []byte {
	known, isKnown := errors.AsType[*pgconn.PgError](err)
	if !isKnown {
		known = NewError(ConnectionFailure, "%v", err)
	}
	return AppendEncoded(output, &pgproto3.ErrorResponse{
		Severity: severity, SeverityUnlocalized: severity, Code: known.Code,
		Message: known.Message, Detail: known.Detail, Hint: known.Hint, Routine: known.Routine,
		SchemaName: known.SchemaName, TableName: known.TableName, ConstraintName: known.ConstraintName,
	})
}

// DecodeError returns the error in the body of an ErrorResponse, which may be cut short.
func DecodeError(body []byte) *pgconn.PgError {
	return &pgconn.PgError{
		Severity: string(FindErrorField(body, 'V')), Code: string(FindErrorField(body, 'C')),
		Message: string(FindErrorField(body, 'M')), Detail: string(FindErrorField(body, 'D')),
		Hint: string(FindErrorField(body, 'H')), SchemaName: string(FindErrorField(body, 's')),
		TableName: string(FindErrorField(body, 't')), ConstraintName: string(FindErrorField(body, 'n')),
	}
}

// FindErrorField returns the part of an ErrorResponse's body that is the value of a field, or nil.
func FindErrorField(body []byte, fieldType byte) []byte {
	for field := range bytes.SplitSeq(body, []byte{0}) {
		if len(field) > 0 && field[0] == fieldType {
			return field[1:]
		}
	}
	return nil
}
