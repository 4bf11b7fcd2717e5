package pgddl

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// GroupTable is one table of a Group.
type GroupTable struct {
	*pgtable.Table
	// ShardKey is the name of a column. It is empty for a reference table.
	ShardKey string
	// Key identifies a row among those of all shards: the primary key, and the shard key if that lacks it.
	Key []string
}

// Group is the tables that are split together (R24), all of one schema. The first is the main table.
type Group []GroupTable

// NewGroupTable derives the Key from the table's primary key.
func NewGroupTable(table *pgtable.Table, shardKey string) GroupTable {
	key := slices.Clone(table.PrimaryKey)
	if shardKey != "" && !slices.Contains(key, shardKey) {
		key = append(key, shardKey)
	}
	return GroupTable{Table: table, ShardKey: shardKey, Key: key}
}

// IsReference reports whether every shard has a read-only copy of the whole table.
func (t GroupTable) IsReference() bool { return t.ShardKey == "" }

// FindTable returns the table with the given name, or nil.
func (g Group) FindTable(name string) *GroupTable {
	if index := slices.IndexFunc(g, func(table GroupTable) bool { return table.Name == name }); index >= 0 {
		return &g[index]
	}
	return nil
}

// ListColocated returns the tables that are not reference tables.
func (g Group) ListColocated() Group {
	return slices.DeleteFunc(slices.Clone(g), GroupTable.IsReference)
}

// ListOIDs returns the OID of each table.
func (g Group) ListOIDs() []uint32 {
	oids := make([]uint32, len(g))
	for index, table := range g {
		oids[index] = table.OID
	}
	return oids
}

// qualifyName makes the name of an object of table unique in the group. That of a partition's object already is.
func (g Group) qualifyName(table GroupTable, name string) string {
	if table.Name == g[0].Name || strings.Contains(name, `partition "`) {
		return name
	}
	return fmt.Sprintf(`%s of table "%s"`, name, table.Name)
}

// ReadSequences returns the sequences that fill the columns of the co-located tables, each for its first column.
func (g Group) ReadSequences(ctx context.Context, connection *pgx.Conn) (sequences []Sequence, err error) {
	for index, table := range g.ListColocated() {
		found, err := ReadSequences(ctx, connection, table.Table)
		if err != nil {
			return nil, err
		}
		for _, sequence := range found {
			if index > 0 {
				sequence.Label = pgtable.Quote(table.Name, sequence.Column.Name)
			}
			if known := FindSequence(sequences, sequence.Column.Sequence); known != nil {
				known.IsCalledByTable = known.IsCalledByTable || sequence.IsCalledByTable
				continue
			}
			sequences = append(sequences, sequence)
		}
	}
	return sequences, nil
}

// ReadDividedSequences is ReadSequences for the source, without those that the shards do not get.
func (g Group) ReadDividedSequences(ctx context.Context, connection *pgx.Conn) ([]Sequence, error) {
	sequences, err := g.ReadSequences(ctx, connection)
	return slices.DeleteFunc(sequences, func(s Sequence) bool { return !s.IsDivided() }), err
}
