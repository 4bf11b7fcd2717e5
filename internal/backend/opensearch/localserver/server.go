// Package localserver runs OpenSearch on loopback, from the program on PATH, for the demo and the tests.
package localserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/tablesplit/tablesplit/internal/system/loopback"
	"github.com/tablesplit/tablesplit/internal/system/process/serveruser"
)

const (
	pollInterval = 100 * time.Millisecond
	// settingsFormat disables the disk watermarks, which are percentages and so refuse writes on a large disk with free space.
	settingsFormat = `network.host: 127.0.0.1
http.port: %d
transport.port: %d
discovery.seed_hosts: [%q]
path.data: %q
path.logs: %q
cluster.routing.allocation.disk.threshold_enabled: false
`
)

// ErrNotInstalled means that there is no opensearch on PATH.
var ErrNotInstalled = errors.New("there is no opensearch on PATH; install OpenSearch 2.19 or later")

// Server is an OpenSearch process with its data in one directory. It has no authentication.
type Server struct {
	// URL is the address of the HTTP API. It stays the same across restarts.
	URL string

	directory, program, home string
	// seedAddress is the transport address of the cluster's first node.
	seedAddress string
	ports       loopback.PortAllocator
	// credential is the unprivileged user that runs the server when this process is root, which OpenSearch refuses.
	credential *syscall.Credential
	command    *exec.Cmd
	exited     chan struct{}
}

// Start configures a server in directory, starts it, and waits until it serves.
// Under root, the user nobody must be able to reach directory.
func Start(ctx context.Context, directory string) (*Server, error) {
	return StartNode(ctx, directory, nil, nil)
}

// StartNode is Start for a data node of first's cluster, unless first is nil. Unless startProxy is nil, it is given
// the node's transport address, and returns the loopback port through which the other nodes connect instead.
func StartNode(ctx context.Context, directory string, first *Server, startProxy func(address string) int) (*Server, error) {
	program, err := exec.LookPath("opensearch")
	if err != nil {
		return nil, ErrNotInstalled
	}
	resolved, err := filepath.EvalSymlinks(program)
	if err != nil {
		return nil, err
	}
	server := &Server{program: program, home: filepath.Dir(filepath.Dir(resolved))}
	if first != nil {
		server.seedAddress = first.seedAddress
	}
	if server.directory, err = filepath.Abs(directory); err != nil {
		return nil, err
	}
	if err := server.configure(startProxy); err != nil {
		return nil, fmt.Errorf("configure OpenSearch in %s: %w", directory, err)
	}
	return server, server.Restart(ctx)
}

func (s *Server) getPath(names ...string) string {
	return filepath.Join(append([]string{s.directory}, names...)...)
}

func (s *Server) configure(startProxy func(address string) int) error {
	httpPort, httpErr := s.ports.AllocatePort()
	transportPort, transportErr := s.ports.AllocatePort()
	if err := errors.Join(httpErr, transportErr); err != nil {
		return err
	}
	s.URL = "http://" + loopback.FormatAddress(httpPort)
	settings := "node.roles: [data]\n"
	if s.seedAddress == "" {
		s.seedAddress, settings = loopback.FormatAddress(transportPort), "node.name: first\ncluster.initial_cluster_manager_nodes: [first]\n"
	}
	settings += fmt.Sprintf(settingsFormat, httpPort, transportPort, s.seedAddress, s.getPath("data"), s.getPath("logs"))
	if startProxy != nil {
		settings += fmt.Sprintf("transport.publish_port: %d\n", startProxy(loopback.FormatAddress(transportPort)))
	}
	if _, err := os.Stat(filepath.Join(s.home, "plugins", "opensearch-security")); err == nil {
		settings += "plugins.security.disabled: true\n"
	}
	// The conda-forge package omits this empty directory, and the server's user may be unable to create it.
	err := errors.Join(
		os.MkdirAll(filepath.Join(s.home, "plugins"), 0o755),
		os.RemoveAll(s.getPath("config")), os.MkdirAll(s.getPath("logs"), 0o755), os.MkdirAll(s.getPath("tmp"), 0o755),
		os.CopyFS(s.getPath("config"), os.DirFS(filepath.Join(s.home, "config"))),
		os.WriteFile(s.getPath("config", "opensearch.yml"), []byte(settings), 0o644),
		s.redirectJVMLogs(),
	)
	if err != nil {
		return err
	}
	return s.assignDirectory()
}

// redirectJVMLogs keeps the JVM from writing to the installation's logs directory.
func (s *Server) redirectJVMLogs() error {
	options, err := os.ReadFile(s.getPath("config", "jvm.options"))
	if err != nil {
		return err
	}
	options = bytes.ReplaceAll(options, []byte("=logs/"), []byte("="+s.getPath("logs")+"/"))
	return os.WriteFile(s.getPath("config", "jvm.options"), options, 0o644)
}

// assignDirectory gives the directory to the server's user, if that is not this process's.
func (s *Server) assignDirectory() (err error) {
	if s.credential, err = serveruser.GetCredential(); s.credential == nil || err != nil {
		return err
	}
	return filepath.WalkDir(s.directory, func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, os.Lchown(path, int(s.credential.Uid), int(s.credential.Gid)))
	})
}

// Restart kills the server if it runs, starts it on the same data, and waits until it serves.
func (s *Server) Restart(ctx context.Context) error {
	s.killProcess()
	output, err := os.Create(s.getPath("output.log"))
	if err != nil {
		return err
	}
	command := exec.Command(s.program)
	command.Dir, command.Stdout, command.Stderr = s.directory, output, output
	command.SysProcAttr = &syscall.SysProcAttr{Credential: s.credential, Setpgid: true}
	command.Env = append(os.Environ(), "OPENSEARCH_PATH_CONF="+s.getPath("config"), "OPENSEARCH_TMPDIR="+s.getPath("tmp"), "TMPDIR="+s.getPath("tmp"))
	if javaHome := s.findJavaHome(); javaHome != "" {
		command.Env = append(command.Env, "OPENSEARCH_JAVA_HOME="+javaHome)
	}
	if err := errors.Join(command.Start(), output.Close()); err != nil {
		return fmt.Errorf("start %s: %w", s.program, err)
	}
	exited := make(chan struct{})
	s.command, s.exited = command, exited
	go func() {
		_ = command.Wait()
		close(exited)
	}()
	for !s.isServing(ctx) {
		select {
		case <-exited:
			log, _ := os.ReadFile(output.Name())
			return fmt.Errorf("%s exited with %s:\n%s", s.program, command.ProcessState, log[max(0, len(log)-4000):])
		case <-ctx.Done():
			s.Kill()
			return fmt.Errorf("wait for OpenSearch to start: %w", ctx.Err())
		case <-time.After(pollInterval):
		}
	}
	return nil
}

// findJavaHome returns the JDK installed beside the program, if the installation bundles none and none is configured.
func (s *Server) findJavaHome() string {
	if _, err := os.Stat(filepath.Join(s.home, "jdk")); err == nil || os.Getenv("OPENSEARCH_JAVA_HOME") != "" {
		return ""
	}
	java, err := filepath.EvalSymlinks(filepath.Join(filepath.Dir(s.program), "java"))
	if err != nil {
		return ""
	}
	return filepath.Dir(filepath.Dir(java))
}

func (s *Server) isServing(ctx context.Context) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.URL+"/_cluster/health?wait_for_status=yellow&wait_for_no_initializing_shards=true&timeout=1s", nil)
	if err != nil {
		return false
	}
	response, err := http.DefaultClient.Do(request)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

// Kill ends the server at once, as a crash would, and waits for it. Its acknowledged writes are durable.
func (s *Server) Kill() {
	s.killProcess()
	s.ports.Release()
}

func (s *Server) killProcess() {
	if s.command == nil {
		return
	}
	select {
	case <-s.exited:
	default:
		_ = syscall.Kill(-s.command.Process.Pid, syscall.SIGKILL)
		<-s.exited
	}
}
