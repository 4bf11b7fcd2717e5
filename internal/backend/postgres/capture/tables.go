package capture

import (
	"context"
	"slices"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

// tableDecoder is the part of a decoder that belongs to one table of the group.
type tableDecoder struct {
	*meta.Binding
	changes *pgtable.ChangeParser
	// loggedColumns has the types in the last Relation message, by column name.
	loggedColumns map[string]pglogrepl.RelationMessageColumn
}

// tableSet finds the table of each relation in the log. pgoutput names the partition of a change, not its root.
type tableSet struct {
	store *meta.Store
	// tables is indexed by table number.
	tables []*tableDecoder
	// byRelation has nil for a relation that has left the group since its change.
	byRelation map[uint32]*tableDecoder
	// isBindingChecked means that the session has called CheckDescription, and ends if that has failed.
	isBindingChecked bool
}

// newTableSet returns Unavailable if a member of bound is stale. A session keeps its binding, and would otherwise
// deliver rows that the sinks refuse for as long as that table has no further change.
func newTableSet(ctx context.Context, store *meta.Store, bound *meta.Binding) (*tableSet, error) {
	set := &tableSet{store: store, byRelation: map[uint32]*tableDecoder{}}
	for _, table := range bound.Tables {
		set.tables = append(set.tables, &tableDecoder{Binding: table, changes: table.NewLogParser(bound.HasTextLog())})
	}
	return set, store.Binder.CheckMembers(ctx, store.Pools.Application, bound.Tables[1:])
}

// addRelation returns the table of a relation that the given transaction has changed, or nil if it has none now.
func (s *tableSet) addRelation(ctx context.Context, relation, transactionID uint32) (*tableDecoder, error) {
	if len(s.tables) == 1 {
		s.byRelation[relation] = s.tables[0]
	}
	if table := s.byRelation[relation]; table != nil {
		return table, nil
	}
	table := s.findByOID(relation)
	if table == nil {
		root, err := s.readPartitionRoot(ctx, relation, transactionID)
		if err != nil {
			return nil, err
		}
		table = s.findByOID(root)
	}
	s.byRelation[relation] = table
	return table, nil
}

func (s *tableSet) findByOID(oid uint32) *tableDecoder {
	index := slices.IndexFunc(s.tables, func(table *tableDecoder) bool { return table.Table.OID == oid })
	if index < 0 {
		return nil
	}
	return s.tables[index]
}

// readPartitionRoot returns the OID of the group's table that has relation as a partition, or 0.
func (s *tableSet) readPartitionRoot(ctx context.Context, relation, transactionID uint32) (root uint32, err error) {
	const query = "SELECT coalesce(min(relid::oid), 0) FROM pg_partition_ancestors($1::oid) WHERE relid = ANY($2::oid[])"
	oids := make([]uint32, len(s.tables))
	for i, table := range s.tables {
		oids[i] = table.Table.OID
	}
	read := func(connection *pgx.Conn) error { return connection.QueryRow(ctx, query, relation, oids).Scan(&root) }
	if err := s.store.Pools.Connect(ctx, s.store.Pools.Application, read); err != nil || root != 0 {
		return root, err
	}
	// The transaction itself may have created the partition.
	if err := meta.WaitUntilVisible(ctx, s.store, transactionID); err != nil {
		return 0, err
	}
	err = s.store.Pools.Connect(ctx, s.store.Pools.Application, read)
	return root, err
}

// setMemberRelation is ChangeParser.SetRelation for a table other than the main one, whose schema has no record of its
// migrations. A change from before one is read as the table shows that row now.
func (s *tableSet) setMemberRelation(ctx context.Context, table *tableDecoder, message *pglogrepl.RelationMessage) error {
	if hasLoggedColumns(table.Table, table.loggedColumns) {
		table.changes.SetRelation(message)
		return nil
	}
	// The change may instead be newer than the binding.
	if err := s.store.Binder.CheckMembers(ctx, s.store.Pools.Application, []*meta.Binding{table.Binding}); err != nil {
		return err
	}
	return s.store.Pools.Connect(ctx, s.store.Pools.Application, func(connection *pgx.Conn) error {
		missingValues, err := s.store.ReadMissingValues(ctx, connection, table.TableNumber, table.Table)
		if err != nil {
			return err
		}
		return table.changes.SetEarlierRelation(message, missingValues)
	})
}

// needsLeafPublication reports whether the store has the publication of needs_leaf_publication().
func (s *tableSet) needsLeafPublication() bool {
	return slices.ContainsFunc(s.tables, func(table *tableDecoder) bool {
		return table.Table.PartitionKey != "" && table.Table.HasDeferrableKey()
	})
}
