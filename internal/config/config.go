// Package config reads, validates and generates a cluster's configuration and credentials.
package config

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/tablesplit/tablesplit/internal/routing"
	"github.com/tablesplit/tablesplit/internal/schema"
)

const (
	// FormatVersion is the version of cluster.yaml that this release reads and writes.
	FormatVersion = 1
	// FileName is the name of a generated configuration.
	FileName = "cluster.yaml"
)

// Role is a job that a node does.
type Role string

// The roles.
const (
	RoleSource     Role = "source"
	RoleShard      Role = "shard"
	RoleSearch     Role = "search"
	RoleSplitter   Role = "splitter"
	RoleController Role = "controller"
	RoleGateway    Role = "gateway"
)

// Roles lists every role.
var Roles = []Role{RoleSource, RoleShard, RoleSearch, RoleSplitter, RoleController, RoleGateway}

// Config is cluster.yaml. Relative paths in it start at the file's directory: see ResolvePath.
type Config struct {
	FormatVersion    int `yaml:"format_version"`
	Shards           int `yaml:"shards"`
	SearchPartitions int `yaml:"search_partitions"`
	Limits           `yaml:",inline"`
	Credentials      Credentials       `yaml:"credentials"`
	Schema           schema.Definition `yaml:"schema"`
	PostgreSQL       *PostgreSQL       `yaml:"postgresql,omitempty"`
	CombinedCopies   []CombinedCopy    `yaml:"combined_copies,omitempty"`
	OpenSearch       *OpenSearch       `yaml:"opensearch,omitempty"`
	Nodes            []Node            `yaml:"nodes"`
	// InitialGroups maps a group's name to the nodes that it starts on, the preferred leader first. It never changes afterwards.
	InitialGroups map[string]NameList `yaml:"initial_groups"`

	// Path is the absolute path of the file.
	Path string `yaml:"-"`
}

// Limits are the settings that may change between restarts. Zero means the default.
type Limits struct {
	// Memory is each node's budget.
	Memory ByteSize `yaml:"memory"`
	// LogRetention is how long a change log keeps records that no reader holds.
	LogRetention time.Duration `yaml:"log_retention"`
	// LogLimit caps the source's change log, even against a reader's hold. The shards' logs share as much between them.
	LogLimit ByteSize `yaml:"log_limit"`
	// SpoolLimit caps the source reader's disk spool. The shards' readers share as much between them.
	SpoolLimit ByteSize `yaml:"spool_limit"`
	// TombstoneAge is how long a sink keeps a tombstone that no stream needs. A chunk that takes longer to arrive is read again. The default is a minute.
	TombstoneAge time.Duration `yaml:"tombstone_age,omitempty"`
	// ReplaceAfter is how long a node is dead before its replicas are rebuilt elsewhere.
	ReplaceAfter time.Duration `yaml:"replace_after"`
	// LogReplicatedChanges makes a store log the changes that it gets from a stream as well as its own.
	// That gives an outside consumer one complete log. It is off because readers discard those records (R6) and they
	// double the log writes. It must be the same on every node for the cluster's life. See journal/protocol.md.
	LogReplicatedChanges bool `yaml:"log_replicated_changes,omitempty"`
}

// DefaultLimits are used where the file gives none.
var DefaultLimits = Limits{Memory: 2 << 30, LogRetention: 6 * time.Hour, LogLimit: 2 << 30, SpoolLimit: 4 << 30, ReplaceAfter: 10 * time.Minute}

// Node is one process.
type Node struct {
	Name  string `yaml:"name" json:"name"`
	Roles []Role `yaml:"roles,flow" json:"roles"`
	// Address is the host:port at which others reach the node.
	Address string `yaml:"address" json:"address"`
	// Listen is the host:port that the node binds, if that is not Address.
	Listen string `yaml:"listen,omitempty" json:"-"`
	// HTTPAddress is the host:port of the probes and metrics and, on a gateway, the HTTP API.
	HTTPAddress string `yaml:"http_address" json:"http_address"`
	// HTTPListen is the host:port that the HTTP server binds, if that is not HTTPAddress.
	HTTPListen    string `yaml:"http_listen,omitempty" json:"-"`
	DataDirectory string `yaml:"data_directory" json:"-"`
	// Host and Zone are failure domains. Replicas of a group avoid sharing one.
	Host string `yaml:"host,omitempty" json:"host,omitempty"`
	Zone string `yaml:"zone,omitempty" json:"zone,omitempty"`
	// CertificateFile and KeyFile are the node's identity, as server and as client, when TLS is on.
	CertificateFile string `yaml:"certificate_file,omitempty" json:"-"`
	KeyFile         string `yaml:"key_file,omitempty" json:"-"`
}

// HasRole reports whether the node has role.
func (n *Node) HasRole(role Role) bool { return slices.Contains(n.Roles, role) }

// ListRoleNames returns the node's roles as strings.
func (n *Node) ListRoleNames() []string {
	names := make([]string, len(n.Roles))
	for i, role := range n.Roles {
		names[i] = string(role)
	}
	return names
}

// NameList is a list of node names, written on one line.
type NameList []string

// MarshalYAML implements yaml.Marshaler.
func (l NameList) MarshalYAML() (any, error) {
	var node yaml.Node
	err := node.Encode([]string(l))
	node.Style = yaml.FlowStyle
	return &node, err
}

// Load reads and validates a configuration. An error names the file, line and key.
func Load(path string) (*Config, error) {
	config := &Config{}
	document, err := decodeFile(path, config)
	if err != nil {
		return nil, err
	}
	if config.Path, err = filepath.Abs(path); err != nil {
		return nil, err
	}
	config.applyDefaults()
	return config, locateError(path, document, config.validate())
}

// Save writes the configuration to its Path.
func (c *Config) Save() error { return encodeFile(c.Path, c, 0o644) }

func encodeFile(path string, value any, mode os.FileMode) error {
	var buffer bytes.Buffer
	encoder := yaml.NewEncoder(&buffer)
	encoder.SetIndent(2)
	if err := encoder.Encode(value); err != nil {
		return err
	}
	return WriteFile(path, buffer.Bytes(), mode)
}

// WriteFile replaces a file atomically and durably.
func WriteFile(path string, data []byte, mode os.FileMode) error {
	temporary := path + ".new"
	file, err := os.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := os.Rename(temporary, path); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// SyncDirectory makes the creation and renaming of a directory's entries durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// ResolvePath returns the absolute form of a path in the configuration.
func (c *Config) ResolvePath(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(c.Path), path)
}

// FindNode returns the node with the given name.
func (c *Config) FindNode(name string) (*Node, error) {
	if i := slices.IndexFunc(c.Nodes, func(node Node) bool { return node.Name == name }); i >= 0 {
		return &c.Nodes[i], nil
	}
	return nil, fmt.Errorf("%s has no node named %q", c.Path, name)
}

// ListNodes returns the nodes that have role.
func (c *Config) ListNodes(role Role) []Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node Node) bool { return !node.HasRole(role) })
}

// ListAddresses returns every node's address, as seeds for a client.
func (c *Config) ListAddresses() []string {
	addresses := make([]string, len(c.Nodes))
	for i, node := range c.Nodes {
		addresses[i] = node.Address
	}
	return addresses
}

// GetHTTPURL returns the base URL of a node's HTTP server.
func (c *Config) GetHTTPURL(node *Node) string {
	if c.Credentials.CAFile != "" {
		return "https://" + node.HTTPAddress
	}
	return "http://" + node.HTTPAddress
}

// ListGroups returns the id of every replication group.
func (c *Config) ListGroups() []uint32 { return slices.DeleteFunc(c.listRoutedGroups(), c.IsExternal) }

// IsExternal reports whether group's data is in an outside system. It then has no replicas, and every node with its role serves it.
func (c *Config) IsExternal(group uint32) bool {
	return c.OpenSearch != nil && routing.IsSearchGroup(group) || c.PostgreSQL != nil && routing.IsRowStoreGroup(group)
}

func (c *Config) listRoutedGroups() []uint32 {
	groups := []uint32{routing.ControllerGroup, routing.TotalGroup}
	for partition := range c.SearchPartitions {
		groups = append(groups, routing.SearchGroup(partition))
	}
	for shard := range c.Shards {
		groups = append(groups, routing.ShardGroup(shard))
	}
	return groups
}

// GetGroupRole returns the role of the nodes that host group.
func GetGroupRole(group uint32) Role {
	switch {
	case group == routing.ControllerGroup:
		return RoleController
	case group == routing.TotalGroup:
		return RoleSource
	case routing.IsSearchGroup(group):
		return RoleSearch
	default:
		return RoleShard
	}
}

// GetInitialGroups returns InitialGroups by group id.
func (c *Config) GetInitialGroups() map[uint32][]string {
	groups := map[uint32][]string{}
	for _, group := range c.ListGroups() {
		groups[group] = c.InitialGroups[routing.FormatGroup(group)]
	}
	return groups
}

// BuildRoutes returns the routes of a cluster with the given nodes, and the given members in each group.
func (c *Config) BuildRoutes(nodes []Node, groups map[uint32][]string, revision uint64) (routing.Routes, error) {
	definition, err := json.Marshal(c.Schema)
	routes := routing.Routes{
		Schema: definition, ShardCount: c.Shards, SearchPartitionCount: c.SearchPartitions,
		Groups: map[uint32][]routing.Replica{}, Revision: revision,
	}
	replicas := map[string]routing.Replica{}
	for _, node := range nodes {
		replicas[node.Name] = routing.Replica{Name: node.Name, Address: node.Address}
		if node.HasRole(RoleSplitter) {
			routes.Splitters = append(routes.Splitters, replicas[node.Name])
		}
	}
	for _, group := range c.listRoutedGroups() {
		members := groups[group]
		if c.IsExternal(group) {
			members = listServers(nodes, group)
		}
		for _, name := range members {
			if replica, ok := replicas[name]; ok {
				routes.Groups[group] = append(routes.Groups[group], replica)
			}
		}
	}
	return routes, err
}

// listServers returns the nodes that serve an external group, in an order that spreads the groups over them.
func listServers(nodes []Node, group uint32) []string {
	role := GetGroupRole(group)
	if routing.IsRowStoreGroup(group) {
		role = RoleGateway
	}
	var names []string
	for _, node := range nodes {
		if node.HasRole(role) {
			names = append(names, node.Name)
		}
	}
	slices.Sort(names)
	first := int(group) % max(1, len(names))
	return slices.Concat(names[first:], names[:first])
}

// HashLayout identifies the settings that determine how rows are stored, and so must never change under a node's data.
func (c *Config) HashLayout() string {
	definition := c.Schema
	definition.MaxRowBytes = cmp.Or(definition.MaxRowBytes, schema.DefaultMaxRowBytes)
	encoded, _ := json.Marshal(definition)
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(encoded, "%d %d %t", c.Shards, c.SearchPartitions, c.LogReplicatedChanges)))
}
