package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestLogFileIsRotatedAtItsLimit(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.log")
	file, err := openLogFile(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	line := make([]byte, 1<<20)
	for range maxLogFileMebibytes + 1 {
		if _, err := file.Write(line); err != nil {
			t.Fatal(err)
		}
	}
	paths, _ := filepath.Glob(filepath.Join(filepath.Dir(path), "*"))
	if current, err := os.ReadFile(path); err != nil || len(current) != len(line) || len(paths) != 2 {
		t.Fatalf("the directory has %v, and the current file %d bytes, expected 2 files and %d bytes: %v", paths, len(current), len(line), err)
	}
	if _, err := openLogFile(filepath.Join(path, "child.log")); err == nil || !strings.Contains(err.Error(), "--log-file") {
		t.Fatalf("a path below a file gives %v", err)
	}
}
