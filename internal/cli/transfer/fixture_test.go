package transfer

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// memoryTable is a Destination and a Source.
type memoryTable struct {
	schema   *schema.Schema
	mutex    sync.Mutex
	rows     map[string][]byte
	writeErr error
}

func newMemoryTable(table *schema.Schema) *memoryTable {
	return &memoryTable{schema: table, rows: map[string][]byte{}}
}

func (m *memoryTable) Schema() *schema.Schema { return m.schema }
func (m *memoryTable) ShardCount() int        { return 1 }

func (m *memoryTable) PutBatchEncoded(_ context.Context, rows []client.EncodedRow) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, row := range rows {
		if err := m.schema.Validate(row.Key, row.Value); err != nil {
			panic(err) // import must refuse such a row itself
		}
		m.rows[string(row.Key)] = bytes.Clone(row.Value)
	}
	return m.writeErr
}

func (m *memoryTable) Export(_ context.Context, _ client.ExportOptions, visit func([]client.EncodedRow) error) (client.ExportResult, error) {
	result := client.ExportResult{RowCount: int64(len(m.rows)), Positions: []client.Position{{Low: client.Version{Epoch: 1, Position: 5}, High: client.Version{Epoch: 1, Position: 6}}}}
	for _, key := range slices.Sorted(maps.Keys(m.rows)) {
		if err := visit([]client.EncodedRow{{Key: []byte(key), Value: m.rows[key]}}); err != nil {
			return result, err
		}
	}
	return result, nil
}

func (m *memoryTable) exportText(t testing.TB, options ExportOptions) string {
	t.Helper()
	var output strings.Builder
	if _, err := Export(t.Context(), m, &output, options); err != nil {
		t.Fatal(err)
	}
	return output.String()
}

// newOrders returns an empty table with the columns id, name, price and due_at.
func newOrders(t testing.TB) *memoryTable {
	return newTable(t, []schema.Column{
		{Name: "id", Type: schema.Int64}, {Name: "name", Type: schema.String}, {Name: "price", Type: schema.Decimal}, {Name: "due_at", Type: schema.Timestamp},
	})
}

// newTable returns an empty table whose key is the column id.
func newTable(t testing.TB, columns []schema.Column) *memoryTable {
	table, err := schema.New(schema.Definition{Table: "orders", PrimaryKey: []string{"id"}, ShardKey: "id", MaxRowBytes: 1000, Columns: columns})
	if err != nil {
		t.Fatal(err)
	}
	return newMemoryTable(table)
}
