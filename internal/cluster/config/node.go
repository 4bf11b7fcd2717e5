package config

import (
	"fmt"
	"slices"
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
	RoleProxy      Role = "proxy"
)

// Roles lists every role.
var Roles = []Role{RoleSource, RoleShard, RoleSearch, RoleSplitter, RoleController, RoleGateway, RoleProxy}

// LockFileName is the file in its data directory that a running node holds locked.
const LockFileName = "LOCK"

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
	HTTPListen string `yaml:"http_listen,omitempty" json:"-"`
	// SQLAddress is the host:port at which a proxy serves PostgreSQL clients.
	SQLAddress string `yaml:"sql_address,omitempty" json:"sql_address,omitempty"`
	// SQLListen is the host:port that a proxy binds, if that is not SQLAddress.
	SQLListen     string `yaml:"sql_listen,omitempty" json:"-"`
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

// ParseRoles returns the roles with the given names.
func ParseRoles(names []string) ([]Role, error) {
	roles := make([]Role, len(names))
	for i, name := range names {
		if roles[i] = Role(name); !slices.Contains(Roles, roles[i]) {
			return nil, fmt.Errorf("role %q is not one of %v", name, Roles)
		}
	}
	return roles, nil
}
