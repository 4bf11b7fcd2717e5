package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgserver"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/system/process/priority"
)

// serverRolePrefix starts the role of a PostgreSQL server in nodes.json.
const serverRolePrefix = "postgresql-"

// layOutServers returns a server for the source, and servers for the shards: more on a machine with many cores.
func (c *Cluster) layOutServers() (*config.PostgreSQL, error) {
	if _, err := pgserver.FindProgram("initdb"); err != nil {
		return nil, err
	}
	shardCount := cmp.Or(c.options.Shards, config.DefaultShardCount)
	shardServerCount := max(min(cmp.Or(c.options.NodeCounts[config.RoleShard], max(1, runtime.NumCPU()/4)), shardCount), (shardCount+63)/64)
	shardDatabase := "shards"
	if c.options.HasShardDatabases {
		shardDatabase = "shard_" + config.ShardPlaceholder
	}
	password := pgserver.NewPassword()
	var servers []config.LocalServer
	var urls []string
	for i := range 1 + shardServerCount {
		port, err := c.ports.AllocatePort()
		if err != nil {
			return nil, err
		}
		server := config.LocalServer{Name: serverRolePrefix + "source", Role: config.RoleSource, Port: port}
		database := "source"
		if i > 0 {
			server.Name, server.Role, database = fmt.Sprint(serverRolePrefix, "shard-", i-1), config.RoleShard, shardDatabase
		}
		server.DataDirectory = filepath.Join("postgresql", server.Name)
		escaped := (&pgserver.Server{Port: server.Port, Password: password}).GetURL(database)
		servers, urls = append(servers, server), append(urls, strings.Replace(escaped, url.PathEscape(config.ShardPlaceholder), config.ShardPlaceholder, 1))
	}
	settings := config.NewPostgreSQL(config.Database{URL: urls[0]}, urls[1:], shardCount)
	settings.LocalServers = servers
	return settings, nil
}

// ListServers returns the names of the local PostgreSQL servers that replace the nodes of role.
func (c *Cluster) ListServers(role config.Role) []string {
	var names []string
	for _, server := range c.listServers() {
		if server.Role == role {
			names = append(names, server.Name)
		}
	}
	return names
}

func (c *Cluster) listServers() []config.LocalServer {
	if c.Config.PostgreSQL == nil {
		return nil
	}
	return c.Config.PostgreSQL.LocalServers
}

func (c *Cluster) findServer(name string) (config.LocalServer, bool) {
	if i := slices.IndexFunc(c.listServers(), func(server config.LocalServer) bool { return server.Name == name }); i >= 0 {
		return c.listServers()[i], true
	}
	return config.LocalServer{}, false
}

// newCommand returns the command of a node or a server.
func (c *Cluster) newCommand(name string) (*exec.Cmd, error) {
	attributes := newProcessAttributes(c.options.IsTemporary)
	server, isServer := c.findServer(name)
	if !isServer {
		command := exec.Command(c.getExecutable(name),
			"node", "--config", c.Config.Path, "--name", name, "--log-file", c.FindNode(name).LogFile)
		command.SysProcAttr = attributes
		return command, nil
	}
	command, err := (&pgserver.Server{Directory: c.Config.ResolvePath(server.DataDirectory)}).NewCommand()
	if err == nil {
		attributes.Credential, command.SysProcAttr = command.SysProcAttr.Credential, attributes
	}
	return command, err
}

// setPriority applies Options.FavorsSource to the new process of a node or a server.
func (c *Cluster) setPriority(name string, pid int) {
	if !c.options.FavorsSource || len(c.listServers()) == 0 {
		return
	}
	server, isServer := c.findServer(name)
	isBackground := func(node config.Node) bool {
		return node.Name == name && (node.HasRole(config.RoleSplitter) || node.HasRole(config.RoleSearch))
	}
	switch {
	case isServer && server.Role == config.RoleSource:
		priority.FavorChild(pid)
	case isServer, slices.ContainsFunc(c.Config.Nodes, isBackground):
		priority.DemoteChild(pid)
	}
}

// ListChildren returns the ids of a process's children. It returns none on other systems than Linux.
func ListChildren(pid int) []int {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", pid))
	var children []int
	for _, field := range strings.Fields(string(text)) {
		if child, err := strconv.Atoi(field); err == nil {
			children = append(children, child)
		}
	}
	return children
}

// signalServer kills, pauses or resumes all of a server's processes. SIGTERM becomes a fast shutdown.
func signalServer(pid int, signal syscall.Signal) error {
	if signal == syscall.SIGTERM {
		return syscall.Kill(pid, syscall.SIGINT)
	}
	// While the server is stopped it neither starts nor reaps children, so their ids stay theirs.
	if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
		return err
	}
	for _, child := range ListChildren(pid) {
		_ = syscall.Kill(child, signal) // A child may have exited.
	}
	return syscall.Kill(pid, signal)
}

// startServers starts the servers that are not running, and creates them and their databases the first time.
func (c *Cluster) startServers(ctx context.Context) error {
	if len(c.listServers()) == 0 {
		return nil
	}
	sourceURL, err := c.Config.ResolveURL(c.Config.PostgreSQL.Source)
	if err != nil {
		return err
	}
	parsed, err := url.Parse(sourceURL)
	if err == nil && os.Geteuid() == 0 {
		// The servers run as another user, who has to pass through the directory.
		err = os.Chmod(filepath.Dir(c.Config.Path), 0o711)
	}
	if err != nil {
		return err
	}
	password, _ := parsed.User.Password()
	var group errgroup.Group
	for _, local := range c.listServers() {
		server := &pgserver.Server{Directory: c.Config.ResolvePath(local.DataDirectory), Port: local.Port, Password: password}
		group.Go(func() error { return c.startServer(ctx, local, server) })
	}
	return group.Wait()
}

func (c *Cluster) startServer(ctx context.Context, local config.LocalServer, server *pgserver.Server) error {
	if _, err := os.Stat(server.Directory); errors.Is(err, os.ErrNotExist) {
		buffers := c.Config.Memory / 4
		if local.Role == config.RoleSource {
			buffers = c.Config.Memory
		}
		if err := server.Create(ctx, fmt.Sprintf("shared_buffers = %dMB", buffers>>20)); err != nil {
			return err
		}
	}
	// A server refuses to start until the process of a killed predecessor has been reaped, so an exit is retried for a while.
	start := time.Now()
	for err := server.Exec(ctx, "postgres"); err != nil; err = server.Exec(ctx, "postgres") {
		isRunning := c.IsRunning(local.Name)
		if !isRunning && time.Since(start) > stopTimeout || ctx.Err() != nil {
			return fmt.Errorf("server %s did not start: %w: %s", local.Name, err, c.ReadLogTail(local.Name))
		}
		if !isRunning {
			if err := c.StartNode(local.Name); err != nil {
				return err
			}
		}
		time.Sleep(probeInterval)
	}
	settings := c.Config.PostgreSQL
	isEnsured := map[string]bool{}
	for _, database := range append([]config.Database{settings.Source}, settings.Shards...) {
		parsed, err := url.Parse(database.URL)
		if err != nil || parsed.Port() != strconv.Itoa(local.Port) || isEnsured[database.URL] {
			continue
		}
		isEnsured[database.URL] = true
		name := strings.TrimPrefix(parsed.Path, "/")
		isNew, err := server.EnsureDatabase(ctx, name)
		if isNew && database == settings.Source {
			err = postgres.CreateSourceTable(ctx, server.GetURL(name), c.Config.Schema)
		}
		if err != nil {
			return fmt.Errorf("create database %s on %s: %w", name, local.Name, err)
		}
	}
	return nil
}
