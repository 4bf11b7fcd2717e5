// Package integrity decides what a node does about damaged files and a full disk (R15). The stores only report errors.
// docs/damaged-storage.md describes the checks and the rebuild.
package integrity

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// IsDiskFull reports whether a write failed for lack of space, quota or file size allowance.
func IsDiskFull(err error) bool {
	return matchesAny(err, syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG)
}

// IsDamage reports whether an error from a store means that a file is corrupt, truncated, missing or unreadable.
// A full disk, a lack of descriptors or a wrong permission says nothing about the file, whatever code the store adds.
func IsDamage(err error) bool {
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
		return !IsDiskFull(err) && matchesAny(err, syscall.ENOENT, syscall.EIO, syscall.EBADMSG)
	}
	return hasCorruptCode(err) || pebble.IsCorruptionError(err) ||
		matchesAny(err, fs.ErrNotExist, io.EOF, io.ErrUnexpectedEOF)
}

func matchesAny(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// hasCorruptCode searches the whole tree of err. failure.Is sees only the outermost code.
func hasCorruptCode(err error) bool {
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		return slices.ContainsFunc(joined.Unwrap(), hasCorruptCode)
	}
	return err != nil && (failure.Is(err, failure.Corrupt) || hasCorruptCode(errors.Unwrap(err)))
}
