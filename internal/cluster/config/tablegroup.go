package config

import (
	"cmp"
	"fmt"
)

// ColocatedTable is a table that is split together with schema.table (R24). It is in the source's schema.
type ColocatedTable struct {
	Table string `yaml:"table"`
	// ShardKey is the column that holds the shard key. Empty means the name of schema.shard_key.
	ShardKey string `yaml:"shard_key,omitempty"`
}

// ListColocatedTables returns postgresql.colocated_tables, each with its ShardKey set.
func (c *Config) ListColocatedTables() []ColocatedTable {
	if c.PostgreSQL == nil {
		return nil
	}
	tables := make([]ColocatedTable, len(c.PostgreSQL.ColocatedTables))
	for i, table := range c.PostgreSQL.ColocatedTables {
		tables[i] = ColocatedTable{Table: table.Table, ShardKey: cmp.Or(table.ShardKey, c.Schema.ShardKey)}
	}
	return tables
}

// validateTableGroup checks that each table of the group is named once.
func (c *Config) validateTableGroup() error {
	if c.PostgreSQL == nil {
		return nil
	}
	keyByTable := map[string]string{c.Schema.Table: "schema.table"}
	addTable := func(key, table string) error {
		if table == "" {
			return newKeyError(key, "must be the name of a table")
		}
		if firstKey, isRepeated := keyByTable[table]; isRepeated {
			return newKeyError(key, "names the table %s, as %s does", table, firstKey)
		}
		keyByTable[table] = key
		return nil
	}
	for i, table := range c.PostgreSQL.ColocatedTables {
		if err := addTable(fmt.Sprintf("postgresql.colocated_tables.%d.table", i), table.Table); err != nil {
			return err
		}
	}
	for i, table := range c.PostgreSQL.ReferenceTables {
		if err := addTable(fmt.Sprintf("postgresql.reference_tables.%d", i), table); err != nil {
			return err
		}
	}
	return nil
}
