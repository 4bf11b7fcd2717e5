package config

import (
	"cmp"
	"fmt"
	"time"
)

// Proxy has the limits of each node with the role proxy. Zero means the default.
type Proxy struct {
	// PoolSize limits the connections to the source. The default depends on the server's max_connections.
	PoolSize   int `yaml:"pool_size,omitempty"`
	MaxClients int `yaml:"max_clients,omitempty"`
	// MaxWaitingClients and WaitTimeout limit the queue for a server connection.
	MaxWaitingClients int           `yaml:"max_waiting_clients,omitempty"`
	WaitTimeout       time.Duration `yaml:"wait_timeout,omitempty"`
	// ClientWriteTimeout disconnects a client that reads nothing for this long, and so holds a server connection.
	ClientWriteTimeout time.Duration `yaml:"client_write_timeout,omitempty"`
}

// WithDefaults returns the limits that apply.
func (p Proxy) WithDefaults() Proxy {
	p.MaxClients = cmp.Or(p.MaxClients, 20_000)
	p.MaxWaitingClients = cmp.Or(p.MaxWaitingClients, p.MaxClients)
	p.WaitTimeout = cmp.Or(p.WaitTimeout, time.Minute)
	p.ClientWriteTimeout = cmp.Or(p.ClientWriteTimeout, time.Minute)
	return p
}

// GetSQLListenAddress returns the address that a proxy binds for SQL clients.
func (n *Node) GetSQLListenAddress() string { return cmp.Or(n.SQLListen, n.SQLAddress) }

func (c *Config) validateProxies() error {
	for key, value := range map[string]int64{
		"pool_size": int64(c.Proxy.PoolSize), "max_clients": int64(c.Proxy.MaxClients),
		"max_waiting_clients": int64(c.Proxy.MaxWaitingClients), "wait_timeout": int64(c.Proxy.WaitTimeout),
		"client_write_timeout": int64(c.Proxy.ClientWriteTimeout),
	} {
		if value < 0 {
			return newKeyError("proxy."+key, "must not be negative")
		}
	}
	for i, node := range c.Nodes {
		switch key := fmt.Sprintf("nodes.%d.", i); {
		case node.HasRole(RoleProxy) && c.PostgreSQL == nil:
			return newKeyError(key+"roles", "the role %s needs postgresql", RoleProxy)
		case !node.HasRole(RoleProxy) && node.GetSQLListenAddress() != "":
			return newKeyError(key+"sql_address", "applies only to the role %s", RoleProxy)
		}
	}
	return nil
}
