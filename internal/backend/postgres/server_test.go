package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgserver"
	"github.com/tablesplit/tablesplit/internal/system/loopback"
)

// testTimeout only ends a test that hangs.
const testTimeout = 5 * time.Minute

// testServer is a PostgreSQL process that the tests own.
type testServer struct {
	pgserver.Server
	command       *exec.Cmd
	ports         loopback.PortAllocator
	databaseCount atomic.Int32
}

// getSharedServer returns the server of the tests that neither stop nor reconfigure it.
var getSharedServer = sync.OnceValues(func() (server *testServer, err error) {
	sharedServer, err = createServer()
	return sharedServer, err
})

var sharedServer *testServer

func TestMain(m *testing.M) {
	status := m.Run()
	if sharedServer != nil {
		sharedServer.remove()
	}
	os.Exit(status)
}

func createServer() (*testServer, error) {
	if _, err := pgserver.FindProgram("initdb"); err != nil {
		return nil, err
	}
	parent, err := os.MkdirTemp("", "tablesplit-postgresql-")
	if err != nil {
		return nil, err
	}
	server := &testServer{Server: pgserver.Server{Directory: filepath.Join(parent, "data"), Password: pgserver.NewPassword()}}
	if server.Port, err = server.ports.AllocatePort(); err != nil {
		return nil, err
	}
	// The small work memory makes decoding spill modest transactions to disk.
	if err := errors.Join(os.Chmod(parent, 0o755), server.Create(context.Background(), "logical_decoding_work_mem = 1MB\nmax_replication_slots = 200\nmax_prepared_transactions = 8")); err != nil {
		return nil, err
	}
	return server, server.start()
}

func (s *testServer) start() error {
	log, err := os.OpenFile(s.Directory+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(20 * time.Millisecond) {
		// A server refuses to start while the processes of a killed predecessor remain.
		if s.command == nil || syscall.Kill(s.command.Process.Pid, 0) != nil {
			if s.command, err = s.NewCommand(); err != nil {
				return err
			}
			s.command.Stderr = log
			if err := s.command.Start(); err != nil {
				return err
			}
			go s.command.Wait() //nolint:errcheck // The tests kill it.
		}
		if err := s.Exec(context.Background(), "postgres"); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// stop sends a signal and waits for the server's exit.
func (s *testServer) stop(signal syscall.Signal) error {
	err := s.command.Process.Signal(signal)
	for deadline := time.Now().Add(testTimeout / 3); syscall.Kill(s.command.Process.Pid, 0) == nil; time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("the server still runs %s after signal %s", testTimeout/3, signal)
		}
	}
	return err
}

func (s *testServer) remove() {
	_ = s.stop(syscall.SIGQUIT)
	s.ports.Release()
	_ = os.RemoveAll(filepath.Dir(s.Directory))
}

func requireServer(t *testing.T, get func() (*testServer, error)) *testServer {
	t.Helper()
	server, err := get()
	if errors.Is(err, pgserver.ErrNotInstalled) && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	requireNoError(t, err)
	return server
}

func newPrivateServer(t *testing.T) *testServer {
	server := requireServer(t, createServer)
	t.Cleanup(server.remove)
	return server
}

// createDatabase returns the URL of a new database.
func (s *testServer) createDatabase(t *testing.T, options ...string) string {
	name := fmt.Sprint("test_", s.databaseCount.Add(1))
	requireNoError(t, s.Exec(t.Context(), "postgres", "CREATE DATABASE "+name+" "+strings.Join(options, " ")))
	// The tests share max_replication_slots. A slot that is still in use, or whose server has stopped, stays.
	t.Cleanup(func() {
		_ = s.Exec(context.Background(), "postgres", "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE NOT active AND database = '"+name+"'")
	})
	return s.GetURL(name)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
