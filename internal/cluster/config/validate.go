package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const (
	// DefaultShardCount is the shard count of a generated cluster.
	DefaultShardCount       = 64
	defaultSearchPartitions = 8
)

var nodeNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,99}$`)

func (c *Config) applyDefaults() {
	c.SearchPartitions = cmp.Or(c.SearchPartitions, min(c.Shards, defaultSearchPartitions))
	c.Memory = cmp.Or(c.Memory, DefaultLimits.Memory)
	c.LogRetention = cmp.Or(c.LogRetention, DefaultLimits.LogRetention)
	c.LogLimit = cmp.Or(c.LogLimit, DefaultLimits.LogLimit)
	c.SpoolLimit = cmp.Or(c.SpoolLimit, DefaultLimits.SpoolLimit)
	c.ReplaceAfter = cmp.Or(c.ReplaceAfter, DefaultLimits.ReplaceAfter)
	if len(c.Schema.Columns) == 0 && c.Schema.Table == "" {
		c.Schema = schema.DefaultDefinition()
	}
}

func (c *Config) validate() error {
	return cmp.Or(c.validateSettings(), validateSchema("schema.", c.Schema), c.validateNodes(), c.validateMemory(),
		c.validatePostgreSQL(), c.validateTableGroup(), c.validateProxies(), c.validateGroups())
}

func (c *Config) validateSettings() error {
	switch {
	case c.FormatVersion != FormatVersion:
		return newKeyError("format_version", "is %d, and this release reads version %d", c.FormatVersion, FormatVersion)
	case c.Shards < 1 || c.Shards > change.MaxShardCount:
		return newKeyError("shards", "is %d, and must be from 1 to %d", c.Shards, change.MaxShardCount)
	case c.SearchPartitions < 1 || c.SearchPartitions > c.Shards:
		return newKeyError("search_partitions", "is %d, and must be from 1 to the shard count, %d", c.SearchPartitions, c.Shards)
	case c.OpenSearch != nil && c.Shards > c.SearchPartitions*MaxOpenSearchShardsPerPartition:
		return newKeyError("search_partitions", "is %d, and with OpenSearch a partition can hold at most %d of the %d shards", c.SearchPartitions, MaxOpenSearchShardsPerPartition, c.Shards)
	case c.LogRetention < 0:
		return newKeyError("log_retention", "must not be negative")
	case c.ReplaceAfter < 0:
		return newKeyError("replace_after", "must not be negative")
	case c.TombstoneAge < 0:
		return newKeyError("tombstone_age", "must not be negative")
	case c.Credentials.TokensFile == "":
		return newKeyError("credentials.tokens_file", "is required")
	case c.Credentials.NodeTokenFile == "":
		return newKeyError("credentials.node_token_file", "is required")
	default:
		return c.OpenSearch.validate()
	}
}

func (c *Config) validateNodes() error {
	// usedBy maps a name, address or directory to the node that has it.
	usedBy := map[string]string{}
	for i := range c.Nodes {
		node, key := &c.Nodes[i], fmt.Sprintf("nodes.%d.", i)
		if err := c.validateNode(node, key); err != nil {
			return err
		}
		host, _, _ := net.SplitHostPort(node.Address)
		for _, unique := range [][2]string{
			{"name", node.Name}, {"address", node.Address}, {"http_address", node.HTTPAddress},
			{"data_directory", host + ":" + c.ResolvePath(node.DataDirectory)}, {"sql_address", node.SQLAddress},
		} {
			if other, isUsed := usedBy[unique[1]]; isUsed && unique[1] != "" {
				return newKeyError(key+unique[0], "%q is already used by node %q", unique[1], other)
			}
			usedBy[unique[1]] = node.Name
		}
	}
	if c.OpenSearch != nil && len(c.ListNodes(RoleSearch)) == 0 {
		return newKeyError("nodes", "no node has the role %s", RoleSearch)
	}
	if len(c.ListNodes(RoleSplitter)) == 0 {
		return newKeyError("nodes", "no node has the role %s", RoleSplitter)
	}
	return nil
}

func (c *Config) validateNode(node *Node, key string) error {
	hasTLS := c.Credentials.CAFile != ""
	switch {
	case !nodeNamePattern.MatchString(node.Name):
		return newKeyError(key+"name", "%q must be 1 to 100 letters, digits, dots, hyphens and underscores", node.Name)
	case len(node.Roles) == 0:
		return newKeyError(key+"roles", "must list one or more of %v", Roles)
	case node.DataDirectory == "":
		return newKeyError(key+"data_directory", "is required")
	case hasTLS && (node.CertificateFile == "" || node.KeyFile == ""):
		return newKeyError(key+"certificate_file", "and key_file are required when credentials.ca_file is set")
	}
	for _, role := range node.Roles {
		if !slices.Contains(Roles, role) {
			return newKeyError(key+"roles", "%q is not one of %v", role, Roles)
		}
	}
	addresses := [][2]string{
		{"address", node.Address}, {"listen", node.GetListenAddress()}, {"http_address", node.HTTPAddress}, {"http_listen", node.GetHTTPListenAddress()},
	}
	if node.HasRole(RoleProxy) {
		addresses = append(addresses,
			[2]string{"sql_address", node.SQLAddress}, [2]string{"sql_listen", node.GetSQLListenAddress()})
	}
	for _, field := range addresses {
		host, portText, err := net.SplitHostPort(field[1])
		if port, portErr := strconv.ParseUint(portText, 10, 16); err != nil || portErr != nil || port == 0 {
			return newKeyError(key+field[0], "%q is not of the form host:port, with a port from 1 to 65535", field[1])
		}
		if !hasTLS && !IsLoopbackHost(host) {
			return newKeyError(key+field[0], "%q is beyond loopback, which needs TLS: set credentials.ca_file, or use `tablesplit cluster init`", field[1])
		}
	}
	return nil
}

// IsLoopbackHost reports whether traffic to host stays on this machine, and so needs no TLS.
func IsLoopbackHost(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// GetListenAddress returns the address that the node's RPC server binds.
func (n *Node) GetListenAddress() string { return cmp.Or(n.Listen, n.Address) }

// GetHTTPListenAddress returns the address that the node's HTTP server binds.
func (n *Node) GetHTTPListenAddress() string { return cmp.Or(n.HTTPListen, n.HTTPAddress) }

// validateGroups allows a member that is no longer listed in Nodes, because a replaced node stays in InitialGroups.
func (c *Config) validateGroups() error {
	if c.validateSettings() != nil {
		return nil
	}
	for _, group := range c.ListGroups() {
		name := routing.FormatGroup(group)
		key, members := "initial_groups."+name, c.InitialGroups[name]
		if len(members) == 0 {
			return newKeyError(key, "is missing: shards and search_partitions cannot change after the cluster is created")
		}
		for i, member := range members {
			if slices.Index(members, member) != i {
				return newKeyError(key, "lists node %q twice", member)
			}
			if node, err := c.FindNode(member); err == nil && !node.HasRole(GetGroupRole(group)) {
				return newKeyError(key, "node %q lacks the role %s", member, GetGroupRole(group))
			}
		}
	}
	if expected := len(c.ListGroups()); len(c.InitialGroups) != expected {
		return newKeyError("initial_groups", "has %d groups instead of %d: shards and search_partitions cannot change after the cluster is created", len(c.InitialGroups), expected)
	}
	return nil
}

// validateSchema reports a mistake in definition at its key under prefix.
func validateSchema(prefix string, definition schema.Definition) error {
	_, err := schema.New(definition)
	if mistake, ok := errors.AsType[*schema.DefinitionError](err); ok {
		return newKeyError(prefix+strings.NewReplacer("[", ".", "]", "").Replace(mistake.Path), "%s", mistake.Message)
	}
	return err
}
