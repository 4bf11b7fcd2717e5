// Package failure defines the coded errors that callers branch on. They cross RPC unchanged.
package failure

import (
	"errors"
	"fmt"
)

// Code says what a caller may do about an error. The numeric values are part of the wire format.
type Code uint8

// The error codes.
const (
	// Internal is a defect or an unclassified error. A write may have been applied.
	Internal Code = iota + 1
	// Invalid is a malformed request, which was not applied.
	Invalid
	// Unauthenticated is a missing or unknown token.
	Unauthenticated
	// Forbidden is a token with too few rights.
	Forbidden
	// TooLarge is a request over a size limit, which was not applied.
	TooLarge
	// NotLeader is a request that was not applied and belongs at Error.Leader, if that is set.
	NotLeader
	// Unavailable is a request that was not applied and can be retried.
	Unavailable
	// Overloaded is a request that was not applied and can be retried after a delay.
	Overloaded
	// OutcomeUnknown is a request that may have been applied, or may be applied later.
	OutcomeUnknown
	// WrongOwner is a request that was not applied because the shard is in Error.Epoch.
	WrongOwner
	// NotReady is a read that the copy cannot answer safely yet.
	NotReady
	// Truncated is a read of a log position that is no longer retained.
	Truncated
	// Gap is a batch that starts after the sink's cursor.
	Gap
	// Behind is a chunk or patch whose snapshot the sink's streams have not passed.
	Behind
	// BelowFloor is a chunk or patch whose snapshot is too old. The range must be read again.
	BelowFloor
	// NeedsRepair is a chunk for a shard that has stale rows and accepts only patches.
	NeedsRepair
	// Superseded is a request from a reader whose lease has a successor, or a write that its client has cancelled.
	Superseded
	// Refused is an operation whose precondition does not hold. Nothing changed.
	Refused
	// Corrupt is stored data that fails validation.
	Corrupt
	// Halted is a stream that cannot continue until an operator acts.
	Halted
)

// Error is an error with a Code.
type Error struct {
	Code    Code
	Message string
	// Leader is the leader's address for NotLeader, if known.
	Leader string
	// Epoch is the shard's epoch for WrongOwner.
	Epoch uint32
}

func (e *Error) Error() string { return e.Message }

// New returns an Error with a formatted message.
func New(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// From returns the Error in err's chain with err's whole message, or an Internal one. err must not be nil.
func From(err error) *Error {
	result := Error{Code: Internal}
	if coded, ok := errors.AsType[*Error](err); ok {
		result = *coded
	}
	result.Message = err.Error()
	return &result
}

// CodeOf returns the Code in err's chain: 0 for nil, and Internal for an error without one.
func CodeOf(err error) Code {
	if err == nil {
		return 0
	}
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded.Code
	}
	return Internal
}

// Is reports whether err has the given code.
func Is(err error, code Code) bool { return CodeOf(err) == code }

// IsTransient reports whether repeating an idempotent request that failed with err can succeed.
func IsTransient(err error) bool {
	code := CodeOf(err)
	return code == NotLeader || code == Unavailable || code == Overloaded || code == OutcomeUnknown
}
