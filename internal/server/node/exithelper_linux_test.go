//go:build cgo && !race

package node

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const exitHelperVariable = "TABLESPLIT_TEST_EXIT_HELPER"

// findExitHelper returns the /proc directory of parent's sleeping helper, or "".
func findExitHelper(parent int) string {
	paths, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, path := range paths {
		if text, _ := os.ReadFile(path); strings.Contains(string(text), fmt.Sprintf("(exit-helper) S %d ", parent)) {
			return filepath.Dir(path)
		}
	}
	return ""
}

func TestExitHelperHoldsNoFileOfItsNodeAndEndsWithIt(t *testing.T) {
	if os.Getenv(exitHelperVariable) != "" {
		startExitHelper()
		_, _ = io.Copy(io.Discard, os.Stdin)
		return
	}
	waitUntil := func(description string, condition func() bool) {
		for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(5 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("timed out waiting until %s", description)
			}
		}
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	command.Env = append(os.Environ(), exitHelperVariable+"=1")
	if _, err := command.StdinPipe(); err != nil {
		t.Fatal(err)
	}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	var helper string
	waitUntil("the helper has only its pipe open", func() bool {
		helper = findExitHelper(command.Process.Pid)
		descriptors, _ := os.ReadDir(filepath.Join(helper, "fd"))
		return helper != "" && len(descriptors) == 1
	})
	_ = command.Process.Kill()
	_ = command.Wait()
	waitUntil("the helper exits", func() bool {
		text, err := os.ReadFile(filepath.Join(helper, "stat"))
		return err != nil || strings.Contains(string(text), ") Z ")
	})
}
