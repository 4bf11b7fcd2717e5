package config

import "slices"

// FindFirstShardInDatabase returns the lowest shard that has the URL and the password of shard. Those shards share a
// replication slot, and so a splitter (R21). A shard of the built-in store shares nothing.
func (c *Config) FindFirstShardInDatabase(shard int) int {
	if c.PostgreSQL == nil || shard >= len(c.PostgreSQL.Shards) {
		return shard
	}
	own := c.PostgreSQL.Shards[shard]
	return slices.IndexFunc(c.PostgreSQL.Shards, func(other Database) bool {
		return other.URL == own.URL && other.PasswordFile == own.PasswordFile
	})
}
