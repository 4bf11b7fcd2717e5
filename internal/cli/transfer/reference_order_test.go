package transfer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// linkedTable has a foreign key from its second column to its key.
type linkedTable struct {
	*memoryTable
	requestCount int
}

func (l *linkedTable) PutBatchEncoded(ctx context.Context, rows []client.EncodedRow) error {
	l.requestCount++
	isInBatch := map[string]bool{}
	for _, row := range rows {
		isInBatch[string(row.Key)] = true
	}
	for _, row := range rows {
		cells, err := l.schema.DecodeCells(nil, row.Key, row.Value)
		if err != nil {
			return err
		}
		if key := string(cells[1]); key != "" && !isInBatch[key] && l.rows[key] == nil {
			err := failure.New(failure.Invalid, "key %x is not present", key)
			failure.MarkMissingReference(err)
			return err
		}
	}
	return l.memoryTable.PutBatchEncoded(ctx, rows)
}

func TestShuffledChainTakesALinearNumberOfRequests(t *testing.T) {
	const chainLength, badRowCount, maxRequestsPerRow = 500, 20, 3
	lines := []string{"0,"}
	for id := 1; id < chainLength; id++ {
		lines = append(lines, fmt.Sprintf("%d,%d", id, id-1))
	}
	for id := chainLength; id < chainLength+badRowCount; id++ {
		lines = append(lines, fmt.Sprintf("%d,-%[1]d", id))
	}
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	table := &linkedTable{memoryTable: newTable(t, []schema.Column{{Name: "id", Type: schema.Int64}, {Name: "parent", Type: schema.Int64}})}
	references := []change.SelfReference{{Columns: []string{"parent"}, ReferencedColumns: []string{"id"}}}
	result, err := Import(t.Context(), table, strings.NewReader("id,parent\n"+strings.Join(lines, "\n")), ImportOptions{
		HasConstraints: true, OnBadRow: func(*RowError) {},
		DescribeTable: func() change.TableDescription { return change.TableDescription{SelfReferences: references} },
	})
	if err != nil || len(table.rows) != chainLength || result.RowCount != chainLength || result.BadRowCount != badRowCount {
		t.Fatalf("Import saved %d rows, and returned %+v and error %v", len(table.rows), result, err)
	}
	if limit := maxRequestsPerRow * len(lines); table.requestCount > limit {
		t.Fatalf("Import sent %d requests, expected at most %d", table.requestCount, limit)
	}
}
