package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/tablesplit/tablesplit/internal/system/loopback"
	"github.com/tablesplit/tablesplit/internal/system/process/serveruser"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// poolerSettings avoid SCRAM for clients. Its key derivation would block the pooler's one thread at each connection.
const poolerSettings = `[databases]
* = host=127.0.0.1 port=%d
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = %d
unix_socket_dir =
auth_type = md5
auth_file = users.txt
pool_mode = transaction
default_pool_size = %d
min_pool_size = 4
max_client_conn = 10000
server_login_retry = 1
log_connections = 0
log_disconnections = 0
`

// PoolerOptions describes the local PostgreSQL server behind a Pooler.
type PoolerOptions struct {
	ServerPort     uint16
	User, Password string
	// PoolSize limits the server connections to each database.
	PoolSize int
}

// Pooler is a temporary PgBouncer in transaction mode, from the program on PATH.
type Pooler struct {
	Port      uint16
	directory string
	ports     loopback.PortAllocator
	process   *os.Process
	exited    chan struct{}
}

// StartPooler returns once the pooler accepts connections on loopback.
func StartPooler(ctx context.Context, options PoolerOptions) (*Pooler, error) {
	pooler := &Pooler{exited: make(chan struct{})}
	if err := pooler.start(ctx, options); err != nil {
		pooler.Stop()
		return nil, fmt.Errorf("start pgbouncer: %w", err)
	}
	return pooler, nil
}

func (p *Pooler) start(ctx context.Context, options PoolerOptions) error {
	port, portErr := p.ports.AllocatePort()
	owner, ownerErr := serveruser.GetCredential()
	directory, err := os.MkdirTemp("", "tablesplit-pooler-")
	p.Port, p.directory = uint16(port), directory
	if err := errors.Join(portErr, ownerErr, err); err != nil {
		return err
	}
	// Only its owner can enter the directory.
	settings := fmt.Appendf(nil, poolerSettings, options.ServerPort, port, options.PoolSize)
	users := fmt.Appendf(nil, "%q %q\n", options.User, options.Password)
	err = errors.Join(
		os.WriteFile(filepath.Join(directory, "pgbouncer.ini"), settings, 0o644),
		os.WriteFile(filepath.Join(directory, "users.txt"), users, 0o644))
	if err == nil && owner != nil {
		err = os.Chown(directory, int(owner.Uid), int(owner.Gid))
	}
	if err != nil {
		return err
	}
	logFile, err := os.Create(filepath.Join(directory, "pgbouncer.log"))
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command("pgbouncer", "pgbouncer.ini")
	command.Dir, command.Stderr, command.SysProcAttr = directory, logFile, newProcessAttributes(true)
	command.SysProcAttr.Credential = owner
	if err := command.Start(); err != nil {
		return err
	}
	p.process = command.Process
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	go func() {
		defer close(p.exited)
		defer cancel()
		_ = command.Wait()
	}()
	for !isListening(loopback.FormatAddress(port)) {
		if !wait.Sleep(ctx, probeInterval) {
			output, _ := os.ReadFile(logFile.Name())
			return fmt.Errorf("it does not listen on port %d: %s", port, output)
		}
	}
	return nil
}

// Stop kills the pooler and removes its files.
func (p *Pooler) Stop() {
	if p.process != nil {
		_ = p.process.Kill() // It may have exited.
		<-p.exited
	}
	p.ports.Release()
	_ = os.RemoveAll(p.directory)
}
