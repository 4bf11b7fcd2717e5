package config

import (
	"cmp"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// ShardPlaceholder in a URL given to NewPostgreSQL stands for the shard number.
const ShardPlaceholder = "{shard}"

// PostgreSQL replaces the built-in row store. The gateways then serve the row API, and no node has the role source or shard.
type PostgreSQL struct {
	Source Database `yaml:"source"`
	// Shards is in shard order.
	Shards []Database `yaml:"shards"`
	// ColocatedTables share the shard key, the streams and the handoffs of schema.table.
	ColocatedTables []ColocatedTable `yaml:"colocated_tables,omitempty"`
	// ReferenceTables stay the source's, and have a read-only copy beside every shard.
	ReferenceTables []string `yaml:"reference_tables,omitempty"`
	// LocalServers are started and stopped with a local cluster.
	LocalServers []LocalServer `yaml:"local_servers,omitempty"`
}

// Database is where a PostgreSQL table is. The table's name is schema.table.
type Database struct {
	// URL has no password.
	URL string `yaml:"url"`
	// Schema is the PostgreSQL schema. Empty means public.
	Schema       string `yaml:"schema,omitempty"`
	PasswordFile string `yaml:"password_file,omitempty"`
}

// LocalServer is a PostgreSQL server of a local cluster.
type LocalServer struct {
	Name          string `yaml:"name"`
	Role          Role   `yaml:"role"`
	Port          int    `yaml:"port"`
	DataDirectory string `yaml:"data_directory"`
}

// CombinedCopy is an extra PostgreSQL table with the rows of every shard.
type CombinedCopy struct {
	Name     string `yaml:"name"`
	Database `yaml:",inline"`
}

// NewPostgreSQL deals the shards out over shardURLs. A URL with ShardPlaceholder names a database per shard.
// In any other, shard N is the schema shard_N.
func NewPostgreSQL(source Database, shardURLs []string, shardCount int) *PostgreSQL {
	settings := &PostgreSQL{Source: source}
	for shard := range cmp.Or(shardCount, DefaultShardCount) {
		address := shardURLs[shard%len(shardURLs)]
		database := Database{URL: strings.ReplaceAll(address, ShardPlaceholder, strconv.Itoa(shard))}
		if database.URL == address {
			database.Schema = "shard_" + strconv.Itoa(shard)
		}
		settings.Shards = append(settings.Shards, database)
	}
	return settings
}

// listDatabases returns each Database by its key in the configuration.
func (c *Config) listDatabases() (keys []string, databases []*Database) {
	if c.PostgreSQL != nil {
		keys, databases = []string{"postgresql.source"}, []*Database{&c.PostgreSQL.Source}
		for i := range c.PostgreSQL.Shards {
			keys, databases = append(keys, fmt.Sprint("postgresql.shards.", i)), append(databases, &c.PostgreSQL.Shards[i])
		}
	}
	for i := range c.CombinedCopies {
		keys, databases = append(keys, fmt.Sprint("combined_copies.", i)), append(databases, &c.CombinedCopies[i].Database)
	}
	return keys, databases
}

// movePasswordsToFiles takes the passwords out of the URLs, because cluster.yaml is not secret.
func (c *Config) movePasswordsToFiles(files fileSet) {
	fileByPassword := map[string]string{}
	_, databases := c.listDatabases()
	for _, database := range databases {
		parsed, err := url.Parse(database.URL)
		if err != nil {
			continue // validatePostgreSQL reports it.
		}
		password, hasPassword := parsed.User.Password()
		if !hasPassword {
			continue
		}
		if fileByPassword[password] == "" {
			fileByPassword[password] = fmt.Sprintf("postgresql-%d.password", len(fileByPassword))
			files[fileByPassword[password]] = generatedFile{[]byte(password + "\n"), 0o600}
		}
		parsed.User = url.User(parsed.User.Username())
		database.URL, database.PasswordFile = parsed.String(), fileByPassword[password]
	}
}

var tlsFileParameter = regexp.MustCompile(`[?&]ssl(?:rootcert|cert|key)=[^&]+`)

// resolveFileParameter applies ResolvePath to a match of tlsFileParameter, if that file exists. Otherwise the value can be
// "system", or relative to the working directory, as in earlier releases.
func (c *Config) resolveFileParameter(parameter string) string {
	name, value, _ := strings.Cut(parameter, "=")
	path, err := url.QueryUnescape(value)
	if err != nil || filepath.IsAbs(path) {
		return parameter
	} else if _, err := os.Stat(c.ResolvePath(path)); err != nil {
		return parameter
	}
	return name + "=" + strings.ReplaceAll(url.QueryEscape(c.ResolvePath(path)), "+", "%20")
}

// ResolveURL returns the database's URL with the password from its file, and with absolute paths of TLS files.
func (c *Config) ResolveURL(database Database) (string, error) {
	database.URL = tlsFileParameter.ReplaceAllStringFunc(database.URL, c.resolveFileParameter)
	if database.PasswordFile == "" {
		return database.URL, nil
	}
	password, err := os.ReadFile(c.ResolvePath(database.PasswordFile))
	if err != nil {
		return "", fmt.Errorf("password_file: %w", err)
	}
	parsed, err := url.Parse(database.URL)
	if err != nil {
		return "", err
	}
	parsed.User = url.UserPassword(parsed.User.Username(), strings.TrimRight(string(password), "\r\n"))
	return parsed.String(), nil
}

func (c *Config) validatePostgreSQL() error {
	keys, databases := c.listDatabases()
	for i, database := range databases {
		parsed, err := url.Parse(database.URL)
		if err != nil || parsed.Scheme != "postgresql" && parsed.Scheme != "postgres" {
			return newKeyError(keys[i]+".url", "must be of the form postgresql://USER@HOST:PORT/DATABASE")
		}
		// ParseQuery drops a pair with a semicolon or an invalid escape, which a password can have.
		hasParameter := func(name string) bool {
			return parsed.Query().Has(name) || regexp.MustCompile(`(^|[&;])`+name+`=`).MatchString(parsed.RawQuery)
		}
		if _, hasPassword := parsed.User.Password(); hasPassword || hasParameter("password") {
			return newKeyError(keys[i]+".url", "must not contain a password: use password_file")
		}
		if hasParameter("sslpassword") {
			return newKeyError(keys[i]+".url", "must not contain sslpassword: set PGSSLPASSWORD for the nodes")
		}
		isSame := func(other *Database) bool {
			return other.URL == database.URL && cmp.Or(other.Schema, "public") == cmp.Or(database.Schema, "public")
		}
		if first := slices.IndexFunc(databases, isSame); first < i {
			return newKeyError(keys[i]+".url", "and schema are the same as those of %s", keys[first])
		}
	}
	for i, combined := range c.CombinedCopies {
		isSame := func(other CombinedCopy) bool { return other.Name == combined.Name }
		if !nodeNamePattern.MatchString(combined.Name) || slices.IndexFunc(c.CombinedCopies, isSame) < i {
			return newKeyError(fmt.Sprintf("combined_copies.%d.name", i), "%q must be unique, and 1 to 100 letters, digits, dots, hyphens and underscores", combined.Name)
		}
	}
	switch {
	case c.PostgreSQL == nil:
		return nil
	case len(c.PostgreSQL.Shards) != c.Shards:
		return newKeyError("postgresql.shards", "has %d entries, and shards is %d", len(c.PostgreSQL.Shards), c.Shards)
	case c.LogReplicatedChanges:
		return newKeyError("log_replicated_changes", "applies only to the built-in store")
	case len(c.ListNodes(RoleGateway)) == 0:
		return newKeyError("nodes", "no node has the role %s, which serves the row API from PostgreSQL", RoleGateway)
	case slices.ContainsFunc(c.Nodes, hasRowStoreRole):
		return newKeyError("nodes", "with postgresql, no node may have the role %s or %s", RoleSource, RoleShard)
	default:
		return nil
	}
}

func hasRowStoreRole(node Node) bool { return node.HasRole(RoleSource) || node.HasRole(RoleShard) }
