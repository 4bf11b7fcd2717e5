// Package knownbugs has a test that is expected to fail for each bug in the README's known issues.
package knownbugs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"
)

const (
	// A script exits with 0 if the system is right, with bugExitCode if it shows the bug, and otherwise failed in its set-up.
	bugExitCode     = 1
	maxAttemptCount = 3
	scriptTimeout   = 10 * time.Minute
)

// bugVerdict tells a bug from an uncaught exception, for which Python also exits with bugExitCode.
var bugVerdict = regexp.MustCompile(`(?m)^BUG\b`)

type outcome string

const (
	outcomeRight       outcome = "the system is right"
	outcomeBug         outcome = "the bug shows"
	outcomeFailedSetup outcome = "the set-up failed"
)

func classifyOutcome(exitCode int, output []byte) outcome {
	switch {
	case exitCode == 0:
		return outcomeRight
	case exitCode == bugExitCode && bugVerdict.Match(output):
		return outcomeBug
	}
	return outcomeFailedSetup
}

func TestUncaughtExceptionIsNoBug(t *testing.T) {
	if actual := classifyOutcome(bugExitCode, []byte("ModuleNotFoundError: No module named 'harness'")); actual != outcomeFailedSetup {
		t.Errorf("the outcome is %q, expected %q", actual, outcomeFailedSetup)
	}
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

// prepareScripts sets the scripts' environment, and returns their first argument.
func prepareScripts(t *testing.T) (executable string) {
	if _, err := exec.LookPath("initdb"); err != nil {
		t.Skip(err)
	}
	if err := exec.Command("/usr/bin/python3", "-c", "import asyncpg, psycopg").Run(); err != nil {
		t.Skip("asyncpg or psycopg is not installed: ", err)
	}
	root, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv("CHECKOUT", root)
	t.Setenv("PYTHONDONTWRITEBYTECODE", "1")
	return buildExecutable(t)
}

func TestKnownBugsFailAsExpected(t *testing.T) {
	executable := prepareScripts(t)
	for _, script := range deterministicBugs {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			requireBug(t, script, executable)
		})
	}
}

func TestMigrationOfAFunctionsParametersReachesTheShards(t *testing.T) {
	requireOutcome(t, outcomeRight, "upgrade/migration-skips-shards.py", prepareScripts(t))
}

// requireBug fails unless script shows its bug, and passes without the trigger. A fix replaces it with an ordinary test.
func requireBug(t *testing.T, script, executable string) {
	requireOutcome(t, outcomeBug, script, executable)
	requireOutcome(t, outcomeRight, script, executable, "--control")
}

func requireOutcome(t *testing.T, expected outcome, script string, arguments ...string) {
	var failures string
	for range maxAttemptCount {
		exitCode, output := runProgram(t, scriptTimeout, filepath.Join("testdata", script), arguments...)
		actual := classifyOutcome(exitCode, output)
		if actual == expected {
			t.Logf("%s with flags %q:\n%s", actual, arguments[1:], output)
			return
		}
		failures += fmt.Sprintf("%s, with exit code %d:\n%s", actual, exitCode, output)
		if actual != outcomeFailedSetup {
			break
		}
	}
	t.Errorf("expected that %s with flags %q, but %s", expected, arguments[1:], failures)
}
