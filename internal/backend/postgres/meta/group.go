package meta

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// LoadMemberMapping is LoadMapping for the group's table with the given number, which is not 0.
func (c *catalogReader) LoadMemberMapping(
	ctx context.Context, connection *pgx.Conn, number int,
) (*pgtable.Mapping, error) {
	s, member := c.store, c.store.Group.Tables[number]
	table, err := pgtable.Describe(ctx, connection, s.Options.SchemaName, member.Name)
	if errors.Is(err, pgtable.ErrNotFound) {
		return nil, failure.New(failure.Halted, "%s: %v", s.Name, err)
	} else if err != nil {
		return nil, err
	}
	if len(table.PrimaryKey) == 0 {
		return nil, s.NewMismatchError(fmt.Errorf("table %s has no primary key", table.QuotedName()))
	}
	derived, err := s.Group.NewMemberSchema(number, table.DeriveDefinition(cmp.Or(member.ShardKey, table.PrimaryKey[0])))
	if err != nil {
		return nil, s.NewMismatchError(err)
	}
	mapping, err := pgtable.NewMapping(table, derived)
	if err != nil {
		return nil, s.NewMismatchError(err)
	}
	return mapping, nil
}

// NewGroupBinding returns main, after it has made it the first of its Tables. The other elements are nil.
func (s *Store) NewGroupBinding(main *Binding) *Binding {
	main.store, main.Tables = s, make([]*Binding, len(s.Group.Tables))
	main.Tables[0] = main
	return main
}

// AddMember sets the element of Tables with the given number, before b is shared.
func (b *Binding) AddMember(number int, mapping *pgtable.Mapping, statements Statements) *Binding {
	b.Tables[number] = &Binding{
		Mapping: mapping, Statements: statements, MessagePrefix: b.MessagePrefix,
		Tables: b.Tables, TableNumber: number, store: b.store,
	}
	b.store.memberSchemas[number].Store(mapping.Schema)
	return b.Tables[number]
}

// loadMember sets the element of main.Tables with the given number.
func (b *binder) loadMember(ctx context.Context, connection *pgx.Conn, main *Binding, number int) error {
	s := b.store
	// One statement serves all members, because planning it costs more than running it.
	query := s.Expand("SELECT " + fingerprintColumn + " FROM {meta}.store, CAST(to_regclass($1) AS oid) AS table_oid")
	name := pgtable.Quote(s.Options.SchemaName, s.Group.Tables[number].Name)
	var fingerprint string
	if err := connection.QueryRow(ctx, query, name).Scan(&fingerprint); err != nil {
		return err
	}
	mapping, err := s.Catalog.LoadMemberMapping(ctx, connection, number)
	if err != nil {
		return err
	}
	mapping.FormatFunction = main.FormatFunction
	member := main.AddMember(number, mapping, b.BuildStatements(mapping))
	member.fingerprint = fingerprint
	member.ScalarChecks, err = member.ListScalarChecks(ctx, connection)
	return err
}

// hasFingerprintsOf reports whether b and other describe the same definitions of all tables.
func (b *Binding) hasFingerprintsOf(other *Binding) bool {
	return slices.EqualFunc(b.Tables, other.Tables, func(a, b *Binding) bool { return a.fingerprint == b.fingerprint })
}

// FindTable returns the binding of the table that key belongs to.
func (b *Binding) FindTable(key []byte) *Binding { return b.Tables[b.store.Group.FindTable(key)] }

// IsReference reports whether b is the binding of a reference table.
func (b *Binding) IsReference() bool { return b.store.Group.Tables[b.TableNumber].IsReference() }

// ComputeShard returns the shard of a key of any table, which for a reference table is change.ReferenceShard.
func (b *Binding) ComputeShard(key []byte) int {
	table := b.FindTable(key)
	if table.IsReference() {
		return change.ReferenceShard
	}
	return table.Schema.ComputeShard(key, b.store.Options.ShardCount)
}

// PartitionByTable yields each table that has some of rows, with those rows in their order. It does not modify rows.
func (b *Binding) PartitionByTable(rows []change.Row) iter.Seq2[*Binding, []change.Row] {
	return partitionByTable(b, rows, func(row *change.Row) []byte { return row.Key })
}

// PartitionKeysByTable is PartitionByTable for keys.
func (b *Binding) PartitionKeysByTable(keys [][]byte) iter.Seq2[*Binding, [][]byte] {
	return partitionByTable(b, keys, func(key *[]byte) []byte { return *key })
}

func partitionByTable[T any](b *Binding, items []T, getKey func(*T) []byte) iter.Seq2[*Binding, []T] {
	return func(yield func(*Binding, []T) bool) {
		if len(items) == 0 {
			return
		}
		group := b.store.Group
		first, runLength := group.FindTable(getKey(&items[0])), 1
		for runLength < len(items) && group.FindTable(getKey(&items[runLength])) == first {
			runLength++
		}
		if runLength == len(items) {
			yield(b.Tables[first], items)
			return
		}
		itemsByTable := make([][]T, len(b.Tables))
		for i := range items {
			number := group.FindTable(getKey(&items[i]))
			itemsByTable[number] = append(itemsByTable[number], items[i])
		}
		for number, tableItems := range itemsByTable {
			if len(tableItems) > 0 && !yield(b.Tables[number], tableItems) {
				return
			}
		}
	}
}

// FormatKey returns a key of any table for messages: "17/4" in the main table, and "items 3/4" in another.
func (s *Store) FormatKey(key []byte) string {
	if table := s.FindSchema(key); table != nil {
		return table.FormatKey(key)
	}
	return fmt.Sprintf("%s 0x%x", s.Group.Tables[s.Group.FindTable(key)].Name, key)
}

// GetKeyRange returns the keys of the table with the given number.
func GetKeyRange(group *schema.Group, number int) (keyRange change.KeyRange) {
	keyRange.Start, keyRange.End = group.GetKeyRange(number)
	return keyRange
}

// HasTextLog reports whether the log has to use the text format, which is one choice for all tables.
func (b *Binding) HasTextLog() bool {
	return slices.ContainsFunc(b.Tables, func(table *Binding) bool { return table.IsText })
}

// CheckMembers returns Unavailable, and expires the binding, unless each of tables describes the database.
func (b *binder) CheckMembers(ctx context.Context, pool *conn.Pool, tables []*Binding) error {
	if len(tables) == 0 {
		return nil
	}
	batch := &pgx.Batch{}
	for _, table := range tables {
		b.QueueBindingCheck(batch, table)
	}
	return b.store.Pools.Connect(ctx, pool, func(connection *pgx.Conn) error {
		return connection.SendBatch(ctx, batch).Close()
	})
}

// convertLayoutError returns err, unless that is about a row of a member from before or after a migration. Either the
// binding is stale, or the row is. Gap makes a stream read the row from the log again, with the current columns.
func (b *binder) convertLayoutError(err error) error {
	if !errors.Is(err, schema.ErrOtherLayout) {
		return err
	}
	b.ExpireBinding()
	return failure.New(failure.Gap, "%s: %v", b.store.Name, err)
}

// FindSchema returns the schema of the table that key belongs to, or nil for a member that was never bound.
func (s *Store) FindSchema(key []byte) *schema.Schema {
	if number := s.Group.FindTable(key); number > 0 {
		return s.memberSchemas[number].Load()
	}
	return s.Options.Schema.GetLatest()
}

// LogsReferences reports whether the store's log can have changes even while the store owns no shard.
func (s *Store) LogsReferences() bool {
	return s.Options.Log == change.TotalLog && len(s.Group.ListReferences()) > 0
}
