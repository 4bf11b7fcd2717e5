package config

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
	"github.com/tablesplit/tablesplit/internal/table/schema"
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

// Generate writes a new cluster's configuration and credentials. It writes nothing if options are invalid, or if one of the files exists.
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
	} else {
		c.Nodes = slices.DeleteFunc(c.Nodes, func(node Node) bool { return node.HasRole(RoleProxy) })
	}
	c.scaleSearchPartitions()
	c.applyDefaults()
	if err := cmp.Or(c.validateSettings(), validateSchema("schema.", c.Schema)); err != nil {
		return nil, err
	}
	files := fileSet{}
	if err := errors.Join(c.assignGroups(), c.createCredentials(files, options.TLS)); err != nil {
		return nil, err
	}
	c.movePasswordsToFiles(files)
	if err := c.validate(); err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if _, err := os.Lstat(c.ResolvePath(name)); err == nil {
			return nil, fmt.Errorf("%s exists already, and a new cluster would replace it: move it, or choose another directory", c.ResolvePath(name))
		}
	}
	if err := c.writeFiles(files); err != nil {
		return nil, err
	}
	return c, c.Save()
}

// scaleSearchPartitions raises the default for a cluster whose search nodes it would leave idle or unevenly filled.
func (c *Config) scaleSearchPartitions() {
	const largeClusterPartitions = 32
	nodeCount := 0
	for i := range c.Nodes {
		if c.Nodes[i].HasRole(RoleSearch) {
			nodeCount++
		}
	}
	if c.SearchPartitions == 0 && c.OpenSearch == nil && nodeCount > 2*defaultSearchPartitions {
		c.SearchPartitions = min(c.Shards, largeClusterPartitions)
	}
}

// fileSet holds generated files by their paths in the configuration, until that is known to be valid.
type fileSet map[string]generatedFile

type generatedFile struct {
	data []byte
	mode os.FileMode
}

func (c *Config) writeFiles(files fileSet) error {
	for name, file := range files {
		path := c.ResolvePath(name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		if err := fsutil.ReplaceFile(path, file.data, file.mode); err != nil {
			return err
		}
	}
	return nil
}

// AddNodes adds nodes, which start without replicas, to the configuration at path. It keeps the file's comments, and concurrent additions.
func AddNodes(ctx context.Context, path string, nodes []Node) error {
	return fsutil.RunLocked(ctx, filepath.Dir(path), func() error {
		c, err := Load(path)
		if err != nil {
			return err
		}
		return c.addNodes(nodes)
	})
}

func (c *Config) addNodes(nodes []Node) error {
	files, firstAdded := fileSet{}, len(c.Nodes)
	for _, node := range nodes {
		if _, err := c.FindNode(node.Name); err == nil {
			return fmt.Errorf("%s has a node named %q already", c.Path, node.Name)
		}
		c.Nodes = append(c.Nodes, node)
	}
	if c.Credentials.CAFile != "" {
		authority, err := tls.LoadX509KeyPair(c.ResolvePath(c.Credentials.CAFile), c.ResolvePath(caKeyFile))
		if err != nil {
			return fmt.Errorf("load the certificate authority to sign for the new nodes: %w", err)
		}
		if err := issueCertificates(files, &authority, c.Nodes[firstAdded:]); err != nil {
			return err
		}
	}
	if err := c.validate(); err != nil {
		return err
	}
	if err := c.writeFiles(files); err != nil {
		return err
	}
	return c.appendNodesToFile(c.Nodes[firstAdded:])
}

func (c *Config) appendNodesToFile(nodes []Node) error {
	var added yaml.Node
	document, err := decodeFile(c.Path, &Config{})
	if err := cmp.Or(err, added.Encode(nodes)); err != nil {
		return err
	}
	entries := document.Content[0].Content
	for i := 0; i < len(entries); i += 2 {
		if list := entries[i+1]; entries[i].Value == "nodes" && list.Kind == yaml.SequenceNode {
			list.Content = append(list.Content, added.Content...)
			return encodeFile(c.Path, document, 0o644)
		}
	}
	return c.Save() // the list comes from a YAML alias or merge
}

func (c *Config) createCredentials(files fileSet, withTLS bool) error {
	tokens := &Tokens{FormatVersion: FormatVersion}
	for _, right := range []rpc.Right{rpc.RightAdmin, rpc.RightNode} {
		secret, err := tokens.Create(right.String(), right)
		if err != nil {
			return err
		}
		files[right.String()+".token"] = generatedFile{[]byte(secret + "\n"), 0o600}
	}
	data, err := encodeYAML(tokens)
	if files[c.Credentials.TokensFile] = (generatedFile{data, 0o600}); err != nil || !withTLS {
		return err
	}
	c.Credentials.CAFile = caCertificateFile
	authority, err := createAuthority(files)
	if err != nil {
		return err
	}
	return issueCertificates(files, authority, c.Nodes)
}
