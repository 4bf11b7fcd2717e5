// Package config reads, validates and generates a cluster's configuration and credentials.
package config

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/tablesplit/tablesplit/internal/system/fsutil"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const (
	// FormatVersion is the version of cluster.yaml that this release reads and writes.
	FormatVersion = 1
	// FileName is the name of a generated configuration.
	FileName = "cluster.yaml"
)

// Config is cluster.yaml. Relative paths in it start at the file's directory: see ResolvePath.
type Config struct {
	FormatVersion    int `yaml:"format_version"`
	Shards           int `yaml:"shards"`
	SearchPartitions int `yaml:"search_partitions"`
	Limits           `yaml:",inline"`
	Credentials      Credentials       `yaml:"credentials"`
	Schema           schema.Definition `yaml:"schema"`
	PostgreSQL       *PostgreSQL       `yaml:"postgresql,omitempty"`
	Proxy            Proxy             `yaml:"proxy,omitempty"`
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
	// LogLimit caps the source's change log, even against a reader's hold. The shards' logs on one node share as much again.
	LogLimit ByteSize `yaml:"log_limit"`
	// SpoolLimit caps the source reader's disk spool. The shards' readers share as much between them.
	SpoolLimit ByteSize `yaml:"spool_limit"`
	// TombstoneAge is how long a sink keeps a tombstone that no stream needs. A chunk that takes longer to arrive is read again. The default is a minute.
	TombstoneAge time.Duration `yaml:"tombstone_age,omitempty"`
	// ReplaceAfter is how long a node is dead, or a replica slower than the writes, before it is replaced.
	ReplaceAfter time.Duration `yaml:"replace_after"`
	// LogReplicatedChanges makes a store log the changes that it gets from a stream as well as its own.
	// That gives an outside consumer one complete log. It is off because readers discard those records (R6) and they
	// double the log writes. It must be the same on every node for the cluster's life. See journal/protocol.md.
	LogReplicatedChanges bool `yaml:"log_replicated_changes,omitempty"`
}

// DefaultLimits are used where the file gives none.
var DefaultLimits = Limits{Memory: 2 << 30, LogRetention: 6 * time.Hour, LogLimit: 2 << 30, SpoolLimit: 4 << 30, ReplaceAfter: 10 * time.Minute}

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

func encodeYAML(value any) ([]byte, error) {
	var buffer bytes.Buffer
	encoder := yaml.NewEncoder(&buffer)
	encoder.SetIndent(2)
	err := encoder.Encode(value)
	return buffer.Bytes(), err
}

func encodeFile(path string, value any, defaultMode os.FileMode) error {
	data, err := encodeYAML(value)
	if err != nil {
		return err
	}
	return fsutil.RewriteFile(path, data, defaultMode)
}

// ResolvePath returns the absolute form of a path in the configuration.
func (c *Config) ResolvePath(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(c.Path), path)
}

// HashLayout identifies the settings that determine how rows are stored, and so must never change under a node's data.
func (c *Config) HashLayout() string {
	definition := c.Schema
	definition.MaxRowBytes = cmp.Or(definition.MaxRowBytes, schema.DefaultMaxRowBytes)
	encoded, _ := json.Marshal(definition)
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(encoded, "%d %d %t", c.Shards, c.SearchPartitions, c.LogReplicatedChanges)))
}
