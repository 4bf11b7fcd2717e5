package config

import "github.com/tablesplit/tablesplit/internal/table/schema"

// ListGroupMembers returns the co-located tables and the reference tables, for schema.NewGroup.
func (c *Config) ListGroupMembers() (members []schema.Member) {
	if c.PostgreSQL == nil {
		return nil
	}
	for _, table := range c.ListColocatedTables() {
		members = append(members, schema.Member{Name: table.Table, ShardKey: table.ShardKey})
	}
	for _, name := range c.PostgreSQL.ReferenceTables {
		members = append(members, schema.Member{Name: name})
	}
	return members
}
