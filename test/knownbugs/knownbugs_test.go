// Package knownbugs has a test that is expected to fail for each bug in the README's known issues.
package knownbugs

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

const (
	// A script exits with 0 if the system is right, with bugExitCode if it shows the bug, and otherwise failed in its set-up.
	bugExitCode     = 1
	maxAttemptCount = 3
	scriptTimeout   = 10 * time.Minute
)

// knownBug is a script in testdata that shows an open bug. Its fix replaces it with an ordinary test.
type knownBug struct {
	script string
	// dependsOnTiming means that the script can pass although the bug is open.
	dependsOnTiming bool
}

func buildExecutable(t *testing.T, flags ...string) string {
	executable := filepath.Join(t.TempDir(), "tablesplit")
	arguments := append(append([]string{"build"}, flags...), "-o", executable, "../../cmd/tablesplit")
	if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, output)
	}
	return executable
}

// runProgram returns the exit code and the output. An interrupt at the timeout lets the program stop its servers.
func runProgram(t *testing.T, timeout time.Duration, program string, arguments ...string) (int, []byte) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	command := exec.CommandContext(ctx, program, arguments...)
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(os.Interrupt) }, time.Minute
	output, err := command.CombinedOutput()
	if _, hasExited := errors.AsType[*exec.ExitError](err); err != nil && !hasExited {
		t.Fatalf("%s: %v\n%s", program, err, output)
	}
	return command.ProcessState.ExitCode(), output
}

func TestKnownBugsFailAsExpected(t *testing.T) {
	if _, err := exec.LookPath("initdb"); err != nil {
		t.Skip(err)
	}
	if err := exec.Command("/usr/bin/python3", "-c", "import psycopg").Run(); err != nil {
		t.Skip("psycopg is not installed: ", err)
	}
	executable := buildExecutable(t)
	root, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv("CHECKOUT", root)
	t.Setenv("PYTHONDONTWRITEBYTECODE", "1")
	for _, bug := range knownBugs {
		t.Run(bug.script, func(t *testing.T) { requireFailure(t, bug, executable) })
	}
}

func requireFailure(t *testing.T, bug knownBug, executable string) {
	for attemptCount := 1; ; attemptCount++ {
		switch exitCode, output := runProgram(t, scriptTimeout, filepath.Join("testdata", bug.script), executable); {
		case exitCode == bugExitCode:
			t.Logf("expected failure:\n%s", output)
		case exitCode == 0 && bug.dependsOnTiming:
			t.Log("the bug did not show in this run")
		case exitCode == 0:
			t.Errorf("the script passed, expected it to show the bug; replace it with a test of the fix:\n%s", output)
		case attemptCount < maxAttemptCount:
			continue
		default:
			t.Errorf("the set-up failed %d times, last with exit code %d:\n%s", attemptCount, exitCode, output)
		}
		return
	}
}
