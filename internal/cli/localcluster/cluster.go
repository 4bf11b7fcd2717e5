// Package localcluster runs a cluster on one machine, each node as a process of its own.
package localcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
	"github.com/tablesplit/tablesplit/internal/system/loopback"
)

// NodesFileName is the file that lists the nodes and their process ids.
const NodesFileName = "nodes.json"

// Options describes a local cluster.
type Options struct {
	// GenerateOptions applies to a new cluster, and its Nodes field is ignored.
	// For an existing cluster, Shards and Schema must be zero or match.
	config.GenerateOptions
	// NodeCounts overrides the default number of nodes of a role.
	NodeCounts map[config.Role]int
	// StartsPostgreSQL puts a new cluster's total table and shards on local PostgreSQL servers.
	// NodeCounts[config.RoleShard] is then the number of servers for the shards.
	StartsPostgreSQL bool
	// HasShardDatabases gives each shard on those servers a database, instead of a schema in its server's one database.
	HasShardDatabases bool
	// FavorsSource lets the splitters, the index and the shards' servers of a PostgreSQL cluster use only the CPU time
	// that the other processes leave. That keeps their bursts out of the application's p99, as machines of their own
	// would. It is off by default, because other programs could starve them: set it if nothing else runs on the
	// machine. See journal/bulk-bursts.md.
	FavorsSource bool
	// Executable is the tablesplit binary. The default is the running one.
	Executable string
	// OldExecutable, if set, is the binary of each node until its UpgradeNode.
	OldExecutable string
	// Environment is added to the environment of each node.
	Environment []string
	// IsTemporary makes the nodes exit with this process instead of outliving it.
	IsTemporary bool
	// IsProxied gives each node a Listen address that differs from its Address.
	// The caller forwards the latter to the former before it calls Start.
	IsProxied bool
}

// Node is an entry of nodes.json.
type Node struct {
	Name          string   `json:"name"`
	Roles         []string `json:"roles"`
	PID           int      `json:"pid"` // 0 after the node was stopped
	DataDirectory string   `json:"data_directory"`
	LogFile       string   `json:"log_file"`
	HTTPURL       string   `json:"http_url,omitempty"`
	SQLAddress    string   `json:"sql_address,omitempty"`
}

// Cluster controls the processes of a local cluster. It is safe for concurrent use.
type Cluster struct {
	Config  *config.Config
	options Options
	ports   loopback.PortAllocator

	mutex         sync.Mutex
	nodes         []Node
	children      map[string]*child
	upgradedNodes []string
}

// Up creates the cluster in options.Directory if there is none, starts the nodes
// that are not running, and returns once the cluster serves.
func Up(ctx context.Context, options Options) (cluster *Cluster, err error) {
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return nil, err
	}
	// Two calls at once would each generate credentials, or record only their own processes.
	err = fsutil.RunLocked(ctx, options.Directory, func() (err error) {
		if cluster, err = Prepare(options); err != nil {
			return err
		}
		return cluster.Start(ctx)
	})
	return cluster, err
}

// Down stops the cluster in directory and keeps its data.
func Down(ctx context.Context, directory string) error {
	cluster, err := Open(Options{GenerateOptions: config.GenerateOptions{Directory: directory}})
	if err != nil {
		return err
	}
	return cluster.Stop(ctx)
}

// Prepare is Up without starting any node.
func Prepare(options Options) (*Cluster, error) {
	if _, err := os.Stat(filepath.Join(options.Directory, config.FileName)); err == nil {
		return Open(options)
	}
	cluster := &Cluster{options: options}
	err := cluster.generateConfig()
	if err == nil {
		err = cluster.loadNodes()
	}
	if err != nil {
		cluster.ports.Release()
		return nil, err
	}
	return cluster, nil
}

// Open attaches to the existing cluster in options.Directory.
func Open(options Options) (*Cluster, error) {
	existing, err := config.Load(filepath.Join(options.Directory, config.FileName))
	if err != nil {
		return nil, err
	}
	if options.Shards != 0 && options.Shards != existing.Shards {
		return nil, fmt.Errorf("the cluster in %s has %d shards, which cannot change to %d", options.Directory, existing.Shards, options.Shards)
	}
	if (options.StartsPostgreSQL || options.PostgreSQL != nil) && existing.PostgreSQL == nil {
		return nil, fmt.Errorf("the cluster in %s uses the built-in store, which cannot change", options.Directory)
	}
	if len(options.OpenSearchAddresses) > 0 && existing.OpenSearch == nil {
		return nil, fmt.Errorf("the cluster in %s uses the built-in index, which cannot change", options.Directory)
	}
	if options.Schema.Table != "" {
		requested := *existing
		if requested.Schema = options.Schema; requested.HashLayout() != existing.HashLayout() {
			return nil, fmt.Errorf("the cluster in %s has another schema, which cannot change", options.Directory)
		}
	}
	cluster := &Cluster{Config: existing, options: options}
	return cluster, cluster.loadNodes()
}

func (c *Cluster) generateConfig() (err error) {
	options := c.options.GenerateOptions
	if options.Nodes, err = config.LayOutLocalNodes(c.options.NodeCounts, c.ports.AllocateAddress); err != nil {
		return err
	}
	for index := 0; c.options.IsProxied && index < len(options.Nodes); index++ {
		if options.Nodes[index].Listen, err = c.ports.AllocateAddress(); err != nil {
			return err
		}
	}
	if c.options.StartsPostgreSQL {
		if options.PostgreSQL, err = c.layOutServers(); err != nil {
			return err
		}
	}
	c.Config, err = config.Generate(options)
	return err
}

// loadNodes lists the nodes of the configuration, with the process ids that nodes.json has for them.
func (c *Cluster) loadNodes() error {
	var recorded []Node
	data, err := os.ReadFile(c.Config.ResolvePath(NodesFileName))
	if err == nil {
		err = json.Unmarshal(data, &recorded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", c.Config.ResolvePath(NodesFileName), err)
	}
	c.children = map[string]*child{}
	configuredNodes := slices.Clone(c.Config.Nodes)
	for _, server := range c.listServers() {
		configuredNodes = append(configuredNodes, config.Node{Name: server.Name, Roles: []config.Role{serverRolePrefix + server.Role}, DataDirectory: server.DataDirectory})
	}
	for _, configured := range configuredNodes {
		node := Node{
			Name: configured.Name, Roles: configured.ListRoleNames(), SQLAddress: configured.SQLAddress,
			DataDirectory: c.Config.ResolvePath(configured.DataDirectory),
			LogFile:       filepath.Join(c.GetLogDirectory(), configured.Name+".log"),
		}
		if configured.HasRole(config.RoleGateway) {
			node.HTTPURL = c.Config.GetHTTPURL(&configured)
		}
		if index := slices.IndexFunc(recorded, func(other Node) bool { return other.Name == node.Name }); index >= 0 {
			node.PID = recorded[index].PID
		}
		if pid, _ := findDirectoryOwner(node); pid > 0 {
			node.PID = pid
		}
		c.nodes = append(c.nodes, node)
	}
	executable, err := os.Executable()
	c.options.Executable = cmp.Or(c.options.Executable, executable)
	return err
}

// GetLogDirectory returns the directory with each node's output.
func (c *Cluster) GetLogDirectory() string { return c.Config.ResolvePath("logs") }

// ListNodes returns every node.
func (c *Cluster) ListNodes() []Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.nodes)
}

// FindNode returns the node called name, or the zero Node.
func (c *Cluster) FindNode(name string) Node {
	for _, node := range c.ListNodes() {
		if node.Name == name {
			return node
		}
	}
	return Node{}
}

// recordProcess sets a node's process id and rewrites nodes.json.
func (c *Cluster) recordProcess(name string, pid int, started *child) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes[slices.IndexFunc(c.nodes, func(node Node) bool { return node.Name == name })].PID = pid
	c.children[name] = started
	data, err := json.MarshalIndent(c.nodes, "", "  ")
	if err != nil {
		return err
	}
	// Process ids do not survive a power loss, so the file is not synced.
	path := c.Config.ResolvePath(NodesFileName)
	return errors.Join(os.WriteFile(path+".new", append(data, '\n'), 0o644), os.Rename(path+".new", path))
}
