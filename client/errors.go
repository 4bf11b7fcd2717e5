package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// The error classes, for errors.Is. A write that fails with any class but
// ErrOutcomeUnknown was not applied, and never will be.
var (
	// ErrNotFound means that there is no row with the key.
	ErrNotFound = errors.New("no such row")
	// ErrPreconditionFailed means that IfVersion did not match, or that Insert found a row.
	ErrPreconditionFailed = errors.New("precondition failed")
	// ErrNotReady means that the copy cannot answer safely yet.
	ErrNotReady = errors.New("not ready")
	// ErrUnavailable means that no replica served the request in time.
	ErrUnavailable = errors.New("unavailable")
	// ErrOutcomeUnknown means that a write may have been applied, or may be applied later.
	// Repeating it is safe if it has an IdempotencyKey.
	ErrOutcomeUnknown = errors.New("outcome unknown")
	// ErrInvalid means that the request is malformed or does not fit the schema.
	ErrInvalid = errors.New("invalid request")
	// ErrTooLarge is an ErrInvalid for a key, row or batch above its size limit.
	ErrTooLarge = fmt.Errorf("%w", ErrInvalid)
	// ErrUnauthenticated means that the token or the server's certificate was refused.
	ErrUnauthenticated = errors.New("unauthenticated")
	// ErrForbidden means that the token has too few rights.
	ErrForbidden = errors.New("forbidden")
)

var (
	errRowExists       = fmt.Errorf("%w: the row exists", ErrPreconditionFailed)
	errVersionMismatch = fmt.Errorf("%w: the row does not have the expected version", ErrPreconditionFailed)
)

// newInvalidError classifies a local validation error, and returns nil for nil.
func newInvalidError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, schema.ErrTooLarge):
		return fmt.Errorf("%w: %w", ErrTooLarge, err)
	default:
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
}

var classByCode = map[failure.Code]error{
	failure.Invalid: ErrInvalid, failure.TooLarge: ErrTooLarge,
	failure.Unauthenticated: ErrUnauthenticated, failure.Forbidden: ErrForbidden,
	failure.NotReady: ErrNotReady, failure.NotLeader: ErrUnavailable, failure.Unavailable: ErrUnavailable,
	failure.Overloaded: ErrUnavailable, failure.WrongOwner: ErrUnavailable, failure.Refused: ErrUnavailable,
}

// classifyReadError classifies the error of a request that changes nothing.
func classifyReadError(ctx context.Context, err error) error {
	class, exists := classByCode[failure.CodeOf(err)]
	if !exists {
		class = ErrUnavailable
	}
	return wrapError(ctx, class, err)
}

// classifyWriteError reports a write as not applied only if that is certain for
// every attempt. isUnknown says whether an earlier attempt may have been applied.
func classifyWriteError(ctx context.Context, err error, isUnknown bool) error {
	class, exists := classByCode[failure.CodeOf(err)]
	if !exists || isUnknown {
		class = ErrOutcomeUnknown
	}
	return wrapError(ctx, class, err)
}

func wrapError(ctx context.Context, class, err error) error {
	if ctx.Err() != nil {
		return fmt.Errorf("%w: %w (%w)", class, err, ctx.Err())
	}
	return fmt.Errorf("%w: %w", class, err)
}
