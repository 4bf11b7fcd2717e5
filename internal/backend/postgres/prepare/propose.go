package prepare

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
)

// schemaKey is a foreign key between two tables of one schema.
type schemaKey struct {
	Child, Parent               string
	ChildColumns, ParentColumns []string
	IsNullable                  bool
}

const schemaKeysQuery = `SELECT child.relname::text, parent.relname::text, columns.*
FROM pg_constraint JOIN pg_class child ON child.oid = coalesce(pg_partition_root(conrelid), conrelid)
JOIN pg_class parent ON parent.oid = coalesce(pg_partition_root(confrelid), confrelid) AND parent.oid <> child.oid, LATERAL (
  SELECT array_agg(own.attname::text ORDER BY position), array_agg(referenced.attname::text ORDER BY position),
    NOT bool_and(own.attnotnull)
  FROM unnest(conkey, confkey) WITH ORDINALITY pair(own_number, referenced_number, position)
  JOIN pg_attribute own ON own.attrelid = conrelid AND own.attnum = own_number
  JOIN pg_attribute referenced ON referenced.attrelid = confrelid AND referenced.attnum = referenced_number) columns
WHERE contype = 'f' AND conparentid = 0 AND parent.relnamespace = child.relnamespace
  AND child.relnamespace = (SELECT relnamespace FROM pg_class WHERE oid = $1) ORDER BY 1, 2, conname`

// proposal grows a group along the foreign keys of its schema.
type proposal struct {
	connection *pgx.Conn
	group      pgddl.Group
	keys       []schemaKey
	// described caches the tables outside the group, by name.
	described map[string]*pgtable.Table
}

// chooseShardKey returns the shard key with which other joins the group, because a key connects it with the co-located
// table own. It returns "" for a reference table, and false if this rule does not add other.
type chooseShardKey func(ctx context.Context, link tableLink) (shardKey string, isAdded bool, err error)

// tableLink is a schemaKey as seen from a co-located table.
type tableLink struct {
	own                      pgddl.GroupTable
	other                    *pgtable.Table
	ownColumns, otherColumns []string
	isOtherChild, isNullable bool
}

// ProposeGroup returns group with every table that its foreign keys lead to, and that can be part of it.
// The rules are in the order of their certainty, and each applies only once the earlier ones add nothing.
func ProposeGroup(ctx context.Context, connection *pgx.Conn, group pgddl.Group) (pgddl.Group, error) {
	keys, err := pgtable.QueryStructs[schemaKey](ctx, connection, schemaKeysQuery, group[0].OID)
	if err != nil {
		return nil, err
	}
	p := &proposal{connection: connection, group: slices.Clone(group), keys: keys, described: map[string]*pgtable.Table{}}
	rules := []chooseShardKey{p.chooseOwnColumn, p.chooseRequiredChild, p.chooseReference, p.chooseOptionalChild}
	for index := 0; index < len(rules); index++ {
		if isAdded, err := p.applyRule(ctx, rules[index]); err != nil {
			return nil, err
		} else if isAdded {
			index = -1
		}
	}
	return p.group, nil
}

// applyRule adds the first table that rule accepts.
func (p *proposal) applyRule(ctx context.Context, rule chooseShardKey) (bool, error) {
	for _, key := range p.keys {
		own, otherName := p.group.FindTable(key.Child), key.Parent
		link := tableLink{ownColumns: key.ChildColumns, otherColumns: key.ParentColumns, isNullable: key.IsNullable}
		if own == nil {
			own, otherName, link.isOtherChild = p.group.FindTable(key.Parent), key.Child, true
			link.ownColumns, link.otherColumns = key.ParentColumns, key.ChildColumns
		}
		if own == nil || own.IsReference() || p.group.FindTable(otherName) != nil {
			continue
		}
		if p.described[otherName] == nil {
			table, err := pgtable.Describe(ctx, p.connection, own.Schema, otherName)
			if err != nil {
				return false, err
			}
			p.described[otherName] = table
		}
		if link.own, link.other = *own, p.described[otherName]; len(link.other.PrimaryKey) == 0 || link.other.HasDeferrableKey() {
			continue
		}
		if shardKey, isAdded, err := rule(ctx, link); err != nil {
			return false, err
		} else if isAdded {
			p.group = append(p.group, pgddl.NewGroupTable(link.other, shardKey))
			return true, nil
		}
	}
	return false, nil
}

// chooseOwnColumn accepts a table with a column that has the shard key's name, or that the key pairs with a shard key.
func (p *proposal) chooseOwnColumn(_ context.Context, link tableLink) (string, bool, error) {
	names := []string{p.group[0].ShardKey}
	if index := slices.Index(link.ownColumns, link.own.ShardKey); index >= 0 {
		names = append(names, link.otherColumns[index])
	}
	for _, name := range names {
		if column := link.other.FindColumn(name); column != nil && column.IsNotNull {
			return name, true, nil
		}
	}
	return "", false, nil
}

func (p *proposal) chooseRequiredChild(_ context.Context, link tableLink) (string, bool, error) {
	return p.group[0].ShardKey, link.isOtherChild && !link.isNullable, nil
}

func (p *proposal) chooseReference(_ context.Context, link tableLink) (string, bool, error) {
	return "", !link.isOtherChild && link.other.PartitionKey == "", nil
}

// chooseOptionalChild accepts a table whose key may be NULL, unless a short search finds such a row.
func (p *proposal) chooseOptionalChild(ctx context.Context, link tableLink) (string, bool, error) {
	const queryCanceled, searchTimeout = "57014", 200 * time.Millisecond
	if !link.isOtherChild {
		return "", false, nil
	}
	query := "SELECT 1 FROM " + link.other.QuotedName() + " WHERE num_nulls(" + pgtable.QuoteColumns("", link.otherColumns) + ") > 0"
	example, err := tabledef.FindExampleRow(ctx, p.connection, query, searchTimeout)
	if conn.HasSQLState(err, queryCanceled, conn.InsufficientPrivilege) {
		err = nil
	}
	return p.group[0].ShardKey, example == "" && err == nil, err
}
