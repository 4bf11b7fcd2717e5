package config

import (
	"net/url"
	"regexp"
)

// OpenSearch replaces the built-in search index. The search nodes then hold no data, and translate queries.
type OpenSearch struct {
	// Addresses are the URLs of the OpenSearch nodes.
	Addresses NameList `yaml:"addresses"`
	// IndexPrefix starts the name of every index of this cluster.
	IndexPrefix  string `yaml:"index_prefix"`
	Username     string `yaml:"username,omitempty"`
	PasswordFile string `yaml:"password_file,omitempty"`
	// CAFile has the certificates that sign the OpenSearch nodes'. Empty means the system's.
	CAFile string `yaml:"ca_file,omitempty"`
	// AllowPlaintext admits http addresses beyond loopback, over which the rows and the password are not encrypted.
	AllowPlaintext bool `yaml:"allow_plaintext,omitempty"`
}

// HasExternalSink reports whether a sink without a log is stored outside the nodes: in OpenSearch or a combined copy.
func (c *Config) HasExternalSink() bool { return c.OpenSearch != nil || len(c.CombinedCopies) > 0 }

// MaxOpenSearchShardsPerPartition keeps a query with two clauses per shard within OpenSearch's limit of 1,024.
const MaxOpenSearchShardsPerPartition = 128

var indexPrefixPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,99}$`)

func (o *OpenSearch) validate() error {
	switch {
	case o == nil:
		return nil
	case len(o.Addresses) == 0:
		return newKeyError("opensearch.addresses", "must list one or more URLs")
	case !indexPrefixPattern.MatchString(o.IndexPrefix):
		return newKeyError("opensearch.index_prefix", "%q must be 1 to 100 lower-case letters, digits, hyphens and underscores", o.IndexPrefix)
	case (o.Username == "") != (o.PasswordFile == ""):
		return newKeyError("opensearch.username", "and password_file must be given together")
	}
	for _, address := range o.Addresses {
		parsed, err := url.Parse(address)
		if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" || parsed.User != nil {
			return newKeyError("opensearch.addresses", "each must be of the form https://HOST:PORT or http://HOST:PORT, without a user or password")
		}
		if parsed.Scheme == "http" && !IsLoopbackHost(parsed.Hostname()) && !o.AllowPlaintext {
			return newKeyError("opensearch.addresses", "%q is beyond loopback, which needs https, or allow_plaintext: true", address)
		}
	}
	return nil
}
