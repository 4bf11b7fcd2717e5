package node

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func TestRepliesHaveNoDroppedValues(t *testing.T) {
	original, err := schema.New(schema.Definition{Table: "loads", PrimaryKey: []string{"id"}, ShardKey: "id", Columns: []schema.Column{
		{Name: "id", Type: schema.Int64}, {Name: "kept", Type: schema.String}, {Name: "dropped", Type: schema.String},
	}})
	if err != nil {
		t.Fatal(err)
	}
	earlier, addErr := original.ApplyMigration(schema.Migration{Added: []schema.Column{{Name: "added", Type: schema.String, Default: new("default")}}})
	latest, dropErr := earlier.ApplyMigration(schema.Migration{Dropped: []string{"dropped", "added"}})
	if err := errors.Join(addErr, dropErr, original.AdoptMigrations(latest.EncodeMigrations())); err != nil {
		t.Fatal(err)
	}
	kept, version := []byte("kept"), change.Version{Epoch: 1, Position: 1}
	requests := map[string]wire.Message{change.MethodRead: &change.Read{}, query.MethodQuery: &query.Query{}, change.MethodExport: &change.Scan{}}
	encodeReply := func(method string, value []byte) []byte {
		return wire.Marshal(map[string]wire.Message{
			change.MethodRead:   &change.ReadResult{Version: version, Value: value},
			query.MethodQuery:   &query.Result{Hits: []query.Hit{{Version: version, Value: value}}},
			change.MethodExport: &change.RowPage{Rows: []change.Row{{Version: version, Value: value}}},
		}[method])
	}
	expectedValue := earlier.AppendValue(nil, [][]byte{nil, kept, nil, nil})
	for method, wrap := range newDroppedColumnMiddleware(original) {
		for _, added := range []string{"default", "other"} {
			stored := encodeReply(method, earlier.AppendValue(nil, [][]byte{nil, kept, []byte("last"), []byte(added)}))
			serve := wrap(func(_ context.Context, _ rpc.Request, send func([]byte) error) ([]byte, error) {
				return stored, send(stored)
			})
			var item []byte
			request := rpc.Request{Body: wire.Marshal(requests[method])}
			reply, err := serve(t.Context(), request, func(sent []byte) error {
				item = sent
				return nil
			})
			if method == change.MethodExport {
				reply = item
			}
			if expected := encodeReply(method, expectedValue); err != nil || !bytes.Equal(reply, expected) {
				t.Errorf("%s got %q and error %v, expected %q", method, reply, err, expected)
			}
		}
	}
}

func TestColumnThatIsDroppedDuringARequestIsAbsentFromItsReply(t *testing.T) {
	table := schema.Default()
	column, _ := table.ColumnIndex("carrier")
	latest, err := table.ApplyMigration(schema.Migration{Dropped: []string{"carrier"}})
	if err != nil {
		t.Fatal(err)
	}
	version, value := change.Version{Epoch: 1, Position: 1}, table.NewRowBuilder().AppendValue(nil)
	var readResult change.ReadResult
	var queryResult query.Result
	read, readErr := filterReadResult(latest,
		rpc.Request{Body: wire.Marshal(&change.Read{ExpectedColumns: []int{0, column}})},
		wire.Marshal(&change.ReadResult{Version: version, Value: value}))
	found, queryErr := filterQueryResult(latest,
		rpc.Request{Body: wire.Marshal(&query.Query{ExpectedColumns: []int{0, column}})},
		wire.Marshal(&query.Result{Hits: []query.Hit{{Version: version, Value: value}}}))
	if err := errors.Join(readErr, queryErr, wire.Unmarshal(read, &readResult),
		wire.Unmarshal(found, &queryResult)); err != nil {
		t.Fatal(err)
	}
	for _, absent := range [][]int{readResult.AbsentColumns, queryResult.AbsentColumns} {
		if !slices.Equal(absent, []int{column}) {
			t.Errorf("the absent columns are %v, expected [%d]", absent, column)
		}
	}
}
