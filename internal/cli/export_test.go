package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestOutputThroughSymbolicLinkIsAtomicAndPrivate(t *testing.T) {
	directory := t.TempDir()
	target, link := filepath.Join(directory, "rows.csv"), filepath.Join(directory, "latest.csv")
	if err := errors.Join(os.WriteFile(target, []byte("previous"), 0o644), os.Symlink(target, link)); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		exportErr error
		expected  string
	}{{io.ErrUnexpectedEOF, "previous"}, {nil, "new"}} {
		err := writeFileAtomically(link, func(output io.Writer) error {
			_, err := io.WriteString(output, "new")
			return errors.Join(err, step.exportErr)
		})
		if actual, readErr := os.ReadFile(target); !errors.Is(err, step.exportErr) || string(actual) != step.expected {
			t.Fatalf("the file has %q with the errors %v and %v, expected %q", actual, err, readErr, step.expected)
		}
	}
	if info, err := os.Stat(target); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("the file has the status %+v with error %v, expected mode 0600", info, err)
	}
}
