package pgddl

import (
	"context"
	_ "embed"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

//go:embed foreign_keys.sql
var foreignKeysTemplate string

// ForeignKeysQuery selects each ForeignKey of the relation group_table(root, shard_key).
var ForeignKeysQuery = strings.Replace(foreignKeysTemplate, "{child_tree}", pgtable.BuildPartitionTree("child.root"), 1)

// FillTriggerName is the trigger that copies a row's shard key from its parent. Its argument is the foreign key's name.
// Triggers fire in the order of their names, so this one follows those that may set the foreign key.
const FillTriggerName = "~fill_shard_key"

// ForeignKey leads from a co-located table, or one of its partitions, to a table of the same group.
type ForeignKey struct {
	OID uint32
	// The relations are SQL, and the roots the OIDs of their tables in the group.
	Name, ChildRelation, ParentRelation string
	ChildRoot, ParentRoot               uint32
	// ParentShardKey is empty for a reference table.
	ChildShardKey, ParentShardKey string
	ChildColumns, ParentColumns   []string
	// JoinCondition is SQL for the aliases child and parent.
	JoinCondition string
	// JoinsShardKeys means that the key itself makes the shard keys equal.
	JoinsShardKeys, IsNullable, IsValid bool
	// IsOnRoot is false for a key of only one partition.
	IsOnRoot bool
	// FillsShardKey means that FillTriggerName follows the key.
	FillsShardKey bool
}

// ListForeignKeys returns the foreign keys within the group.
func (g Group) ListForeignKeys(ctx context.Context, connection *pgx.Conn) (keys []ForeignKey, err error) {
	var shardKeys []string
	for _, table := range g {
		shardKeys = append(shardKeys, table.ShardKey)
	}
	const groupTable = `WITH group_table(root, shard_key) AS (
		SELECT root, nullif(name, '') FROM unnest($1::oid[], $2::text[]) given(root, name)) `
	err = pgtable.WithPortableOutput(ctx, connection, func() error {
		keys, err = pgtable.QueryStructs[ForeignKey](ctx, connection, groupTable+ForeignKeysQuery, g.ListOIDs(), shardKeys)
		return err
	})
	return keys, err
}

func (k ForeignKey) String() string {
	return fmt.Sprintf("foreign key %q of %s", k.Name, k.ChildRelation)
}

// MayJoinShards reports whether only a check of the rows shows that the key joins rows of one shard key.
func (k ForeignKey) MayJoinShards() bool {
	return k.ParentShardKey != "" && !k.JoinsShardKeys && !k.FillsShardKey
}

// BuildViolationQuery returns a query for the values of the key in the rows whose parent has another shard key.
// child and parent are FROM items for the two relations.
func (k ForeignKey) BuildViolationQuery(child, parent string) string {
	return fmt.Sprintf("SELECT %s FROM %s child JOIN %s parent ON %s WHERE child.%s <> parent.%s",
		pgtable.QuoteColumns("child.", k.ChildColumns), child, parent, k.JoinCondition,
		pgtable.Quote(k.ChildShardKey), pgtable.Quote(k.ParentShardKey))
}

// BuildCorrection returns the statement that gives each row its parent's shard key.
func (k ForeignKey) BuildCorrection() string {
	return fmt.Sprintf("UPDATE %s child SET %[2]s = parent.%[3]s FROM %s parent WHERE %s AND child.%[2]s <> parent.%[3]s",
		k.ChildRelation, pgtable.Quote(k.ChildShardKey), pgtable.Quote(k.ParentShardKey), k.ParentRelation, k.JoinCondition)
}

// BuildOrphanQuery returns a query for the values of the key in the rows that have no parent. condition restricts them.
func (k ForeignKey) BuildOrphanQuery(condition string) string {
	return fmt.Sprintf("SELECT %s FROM %s child WHERE %s AND NOT EXISTS (SELECT FROM %s parent WHERE %s)",
		pgtable.QuoteColumns("child.", k.ChildColumns), k.ChildRelation, condition, k.ParentRelation, k.JoinCondition)
}
