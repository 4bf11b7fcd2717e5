package integrity

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func TestOnlyErrorsAboutAFileCountAsDamage(t *testing.T) {
	wrap := func(code failure.Code, cause error) error {
		return fmt.Errorf("%w: %w", failure.New(code, "read"), &fs.PathError{Op: "open", Path: "file", Err: cause})
	}
	for _, test := range []struct {
		err                  error
		isDamage, isDiskFull bool
	}{
		{wrap(failure.Unavailable, failure.New(failure.Corrupt, "checksum")), true, false},
		{wrap(failure.Unavailable, io.ErrUnexpectedEOF), true, false},
		{wrap(failure.Unavailable, syscall.ENOENT), true, false},
		{wrap(failure.Unavailable, syscall.EIO), true, false},
		{wrap(failure.Corrupt, syscall.EMFILE), false, false},
		{wrap(failure.Corrupt, syscall.EACCES), false, false},
		{errors.Join(syscall.ENOSPC, syscall.ENOENT), false, true},
		{errors.New("command kind 99 is unknown"), false, false},
	} {
		if IsDamage(test.err) != test.isDamage || IsDiskFull(test.err) != test.isDiskFull {
			t.Errorf("%q: IsDamage is %t and IsDiskFull is %t, expected %t and %t",
				test.err, IsDamage(test.err), IsDiskFull(test.err), test.isDamage, test.isDiskFull)
		}
	}
}
