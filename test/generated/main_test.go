// Package generated runs the whole cycle of a split on PostgreSQL tables and transactions that a seed generates.
// It drives the binary as an operator does, writes plain SQL through pgroute, and compares the copies in SQL alone.
package generated

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgserver"
	"github.com/tablesplit/tablesplit/internal/system/loopback"
)

var (
	firstSeed     = flag.Uint64("first-seed", 1, "the first seed")
	seedCount     = flag.Uint64("seeds", 3, "the number of seeds")
	excludedForms = flag.String("exclude", "^$", "a regular expression for the names of forms to omit")
	requiredForms = flag.String("prefer", "^$", "a regular expression for the names of forms that win every choice")
	executable    = flag.String("executable", "", "the tablesplit binary (default: built from this checkout)")
	stepTimeout   = flag.Duration("step-timeout", 3*time.Minute, "the time after which a command or a wait fails")
)

// server has the databases of every test. serverErr is set if it could not be created.
var (
	server    pgserver.Server
	serverErr error
)

func TestMain(m *testing.M) {
	flag.Parse()
	status, err := runWithServer(m)
	if err != nil {
		fmt.Println(err)
		status = 1
	}
	os.Exit(status)
}

var crashPattern = regexp.MustCompile(`.*(was terminated by signal|PANIC).*(\n.*){0,12}`)

func runWithServer(m *testing.M) (status int, err error) {
	if _, serverErr = pgserver.FindProgram("initdb"); serverErr != nil {
		return m.Run(), nil
	}
	directory, err := os.MkdirTemp("", "tablesplit-generated-")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(directory)
	if *executable == "" {
		*executable = filepath.Join(directory, "tablesplit")
		output, err := exec.Command("go", "build", "-o", *executable, "../../cmd/tablesplit").CombinedOutput()
		if err != nil {
			return 0, fmt.Errorf("build: %w\n%s", err, output)
		}
	}
	var ports loopback.PortAllocator
	defer ports.Release()
	server = pgserver.Server{Directory: filepath.Join(directory, "data"), Password: pgserver.NewPassword()}
	if server.Port, err = ports.AllocatePort(); err != nil {
		return 0, err
	}
	// No test stops the server, so it needs no fsync. The small work memory makes decoding spill.
	const settings = "fsync = off\nlogical_decoding_work_mem = 256kB\nmax_replication_slots = 300\nmax_wal_senders = 300"
	if err := errors.Join(os.Chmod(directory, 0o755), server.Create(context.Background(), settings)); err != nil {
		return 0, err
	}
	command, err := server.NewCommand()
	var log bytes.Buffer
	if err == nil {
		command.Stderr = &log
		err = command.Start()
	}
	if err != nil {
		return 0, err
	}
	defer func() {
		_ = errors.Join(command.Process.Signal(syscall.SIGQUIT), command.Wait())
		if crash := crashPattern.Find(log.Bytes()); crash != nil {
			err = fmt.Errorf("the server has crashed: %s", crash)
		}
	}()
	if err := retryUntilTimeout(func() error { return server.Exec(context.Background(), "postgres") }); err != nil {
		return 0, err
	}
	login := " LOGIN PASSWORD " + quoteLiteral(server.Password)
	err = server.Exec(context.Background(), "postgres", "CREATE ROLE application"+login,
		"CREATE ROLE splitter REPLICATION IN ROLE application"+login,
		"GRANT SET ON PARAMETER session_replication_role TO splitter")
	if err != nil {
		return 0, err
	}
	return m.Run(), nil
}

// retryUntilTimeout calls attempt until it returns nil, and returns its last error after stepTimeout.
func retryUntilTimeout(attempt func() error) error {
	for deadline := time.Now().Add(*stepTimeout); ; time.Sleep(20 * time.Millisecond) {
		if err := attempt(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

func requireServer(t *testing.T) {
	if serverErr != nil && os.Getenv("CI") == "" {
		t.Skip(serverErr)
	}
	requireNoError(t, serverErr)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
