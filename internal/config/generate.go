package config

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/fsutil"
	"github.com/tablesplit/tablesplit/internal/rpc"
	"github.com/tablesplit/tablesplit/internal/schema"
)

// ReplicaCount is the number of replicas of each group.
const ReplicaCount = 3

// GenerateOptions describes a new cluster. Zero fields take their defaults.
type GenerateOptions struct {
	Directory        string
	Shards           int
	SearchPartitions int
	Schema           schema.Definition
	Limits           Limits
	// OpenSearchAddresses, if not empty, puts the search index in OpenSearch, under a new index prefix.
	OpenSearchAddresses []string
	// PostgreSQL, if not nil, puts the total table and the shards in PostgreSQL. Its URLs may have passwords.
	PostgreSQL *PostgreSQL
	// Nodes comes from LayOutLocalNodes or LayOutHostNodes.
	Nodes []Node
	// TLS creates a certificate authority and a certificate for each node.
	TLS bool
}

// Generate writes a new cluster's configuration and credentials. It refuses a directory that has a configuration.
func Generate(options GenerateOptions) (*Config, error) {
	path, err := filepath.Abs(filepath.Join(options.Directory, FileName))
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(path); err == nil {
		return nil, fmt.Errorf("%s exists already", path)
	}
	c := &Config{
		FormatVersion: FormatVersion, Path: path, Shards: cmp.Or(options.Shards, DefaultShardCount), SearchPartitions: options.SearchPartitions,
		Limits: options.Limits, Schema: options.Schema, Nodes: slices.Clone(options.Nodes),
		Credentials: Credentials{TokensFile: "tokens.yaml", NodeTokenFile: "node.token", AdminTokenFile: "admin.token"},
	}
	if len(options.OpenSearchAddresses) > 0 {
		c.OpenSearch = &OpenSearch{Addresses: options.OpenSearchAddresses, IndexPrefix: "tablesplit-" + strings.ToLower(rand.Text()[:8])}
	}
	if c.PostgreSQL = options.PostgreSQL; c.PostgreSQL != nil {
		c.Nodes = slices.DeleteFunc(c.Nodes, hasRowStoreRole)
	}
	c.applyDefaults()
	if err := cmp.Or(c.validateSettings(), validateSchema("schema.", c.Schema)); err != nil {
		return nil, err
	}
	if err := errors.Join(c.assignGroups(), os.MkdirAll(filepath.Dir(path), 0o700)); err != nil {
		return nil, err
	}
	if err := errors.Join(c.createCredentials(options.TLS), c.movePasswordsToFiles()); err != nil {
		return nil, err
	}
	if err := c.validate(); err != nil {
		return nil, err
	}
	return c, c.Save()
}

// AddNodes adds nodes, which start without replicas, and saves the configuration.
func (c *Config) AddNodes(nodes []Node) error {
	for _, node := range nodes {
		if _, err := c.FindNode(node.Name); err == nil {
			return fmt.Errorf("%s has a node named %q already", c.Path, node.Name)
		}
		if c.Credentials.CAFile != "" {
			if err := c.issueCertificate(&node); err != nil {
				return err
			}
		}
		c.Nodes = append(c.Nodes, node)
	}
	if err := c.validate(); err != nil {
		return err
	}
	return c.Save()
}

func (c *Config) createCredentials(withTLS bool) error {
	tokens := &Tokens{FormatVersion: FormatVersion}
	for _, right := range []rpc.Right{rpc.RightAdmin, rpc.RightNode} {
		secret, err := tokens.Create(right.String(), right)
		if err == nil {
			err = fsutil.ReplaceFile(c.ResolvePath(right.String()+".token"), []byte(secret+"\n"), 0o600)
		}
		if err != nil {
			return err
		}
	}
	err := c.SaveTokens(tokens)
	if err == nil && withTLS {
		err = c.createAuthority()
		for i := 0; i < len(c.Nodes) && err == nil; i++ {
			err = c.issueCertificate(&c.Nodes[i])
		}
	}
	return err
}
