// Package pgserver runs PostgreSQL servers on loopback, from the programs on PATH, for local clusters and tests.
package pgserver

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/system/process/serveruser"
)

const (
	// User is the superuser of every local server.
	User       = "tablesplit"
	minVersion = 16
)

// ErrNotInstalled is wrapped by the error for a PATH without suitable server programs.
var ErrNotInstalled = fmt.Errorf("the programs initdb and postgres of PostgreSQL %d or later must be on PATH", minVersion)

// settings suit a server that holds up to 64 stores. Commits are durable.
const settings = `
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
wal_level = logical
shared_memory_type = mmap
dynamic_shared_memory_type = mmap
max_connections = 1500
max_replication_slots = 80
max_wal_senders = 80
max_slot_wal_keep_size = 16GB
max_wal_size = 4GB
checkpoint_timeout = 15min
`

// Server is a data directory. It accepts TCP connections on Port with a password.
type Server struct {
	Directory string
	Port      int
	Password  string
}

// FindProgram returns the path of one of PostgreSQL's programs, from the installation that has postgres on PATH.
func FindProgram(name string) (string, error) {
	server, err := exec.LookPath("postgres")
	if err != nil {
		return "", ErrNotInstalled
	}
	output, err := exec.Command(server, "--version").Output()
	var version int
	if _, scanErr := fmt.Sscanf(string(output), "postgres (PostgreSQL) %d", &version); err != nil || scanErr != nil || version < minVersion {
		return "", fmt.Errorf("%w; %s reports %q", ErrNotInstalled, server, strings.TrimSpace(string(output)))
	}
	return filepath.Join(filepath.Dir(server), name), nil
}

// NewPassword returns a random password.
func NewPassword() string { return rand.Text() }

// newCommand returns a command that runs as the servers' user.
func newCommand(ctx context.Context, name string, arguments ...string) (*exec.Cmd, error) {
	program, err := FindProgram(name)
	if err != nil {
		return nil, err
	}
	credential, err := serveruser.GetCredential()
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir, command.SysProcAttr = "/", &syscall.SysProcAttr{Credential: credential}
	return command, err
}

// Create initializes s.Directory, with extraSettings in the format of postgresql.conf.
// Under root, the user nobody must be able to reach the directory.
func (s *Server) Create(ctx context.Context, extraSettings string) error {
	passwordFile := s.Directory + ".password"
	defer os.Remove(passwordFile)
	command, err := newCommand(ctx, "initdb", "--pgdata", s.Directory, "--username", User, "--pwfile", passwordFile,
		"--auth", "scram-sha-256", "--encoding", "UTF8", "--locale", "C", "--no-sync", "--no-instructions")
	if err != nil {
		return err
	}
	err = errors.Join(os.MkdirAll(filepath.Dir(s.Directory), 0o755), os.Mkdir(s.Directory, 0o700), os.WriteFile(passwordFile, []byte(s.Password), 0o600))
	if owner := command.SysProcAttr.Credential; err == nil && owner != nil {
		err = errors.Join(os.Chown(s.Directory, int(owner.Uid), int(owner.Gid)), os.Chown(passwordFile, int(owner.Uid), int(owner.Gid)))
	}
	if err != nil {
		return err
	}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("initdb in %s (under root, the user nobody must be able to reach it): %w: %s", s.Directory, err, output)
	}
	file, err := os.OpenFile(filepath.Join(s.Directory, "postgresql.conf"), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%sport = %d\n%s\n", settings, s.Port, extraSettings)
	return errors.Join(err, file.Close())
}

// NewCommand returns the command that runs the server in the foreground.
func (s *Server) NewCommand() (*exec.Cmd, error) {
	return newCommand(context.Background(), "postgres", "-D", s.Directory)
}

// GetURL returns the URL of one of the server's databases, with the password if s has one.
func (s *Server) GetURL(database string) string {
	address := url.URL{Scheme: "postgresql", User: url.User(User), Host: "127.0.0.1:" + strconv.Itoa(s.Port), Path: database, RawQuery: "sslmode=disable"}
	if s.Password != "" {
		address.User = url.UserPassword(User, s.Password)
	}
	return address.String()
}

// Exec runs statements in a database, each in a transaction of its own.
func (s *Server) Exec(ctx context.Context, database string, statements ...string) error {
	connection, err := pgx.Connect(ctx, s.GetURL(database))
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	for _, statement := range statements {
		if _, err := connection.Exec(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}

// EnsureDatabase creates a database unless it exists, and reports whether it did.
func (s *Server) EnsureDatabase(ctx context.Context, name string) (bool, error) {
	const duplicateDatabase = "42P04"
	err := s.Exec(ctx, "postgres", "CREATE DATABASE "+pgx.Identifier{name}.Sanitize())
	if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError && serverError.Code == duplicateDatabase {
		return false, nil
	}
	return err == nil, err
}
