package search

import (
	"strconv"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

var textSearchModes = []schema.SearchMode{"equality", "prefix", "match"}

func newTextSchema(t *testing.T) *schema.Schema {
	table, err := schema.New(schema.Definition{
		Table: "documents", PrimaryKey: []string{"id"}, ShardKey: "id",
		Columns: []schema.Column{{Name: "id", Type: schema.Int64}, {Name: "text", Type: schema.String, Search: textSearchModes}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return table
}

func newTextRow(table *schema.Schema, id int64, text []byte) change.Row {
	return change.Row{Key: schema.AppendInt64(nil, id), Value: table.AppendValue(nil, [][]byte{nil, text})}
}

// Short distinct words have the largest dictionary and postings per byte.
func TestChunkOfDistinctWordsIsFullBeforeItExceedsAnAttachment(t *testing.T) {
	t.Parallel()
	table := newTextSchema(t)
	writer := NewRemote(nil, 0, table).NewChunkWriter().(*chunkWriter)
	defer writer.Close()
	var text []byte
	for word := int64(0); len(text) < segment.MaxCellBytes-16; word++ {
		text = append(strconv.AppendInt(text, word, 36), ' ')
	}
	// Each row almost fills a segment, so that the next one joins it.
	for id, isFull := int64(0), false; !isFull; id++ {
		if err := writer.Add(new(newTextRow(table, id, text[:len(text)-100]))); err != nil {
			t.Fatal(err)
		}
		_, isFull = writer.MeasureChunk()
	}
	writer.buffer.finishSegment(segment.FormatV2)
	if byteCount := len(writer.buffer.segments); byteCount > replication.MaxAttachmentBytes {
		t.Fatalf("the chunk has %d bytes, expected at most %d", byteCount, replication.MaxAttachmentBytes)
	}
}

func TestBlockOfWideDefaultsIsNotBuilt(t *testing.T) {
	t.Parallel()
	const rowCount, defaultBytes = 100, 512 << 10
	original := newTextSchema(t)
	added := schema.Column{Name: "added", Type: schema.String, Search: textSearchModes, Default: new(strings.Repeat("d", defaultBytes))}
	migrated, err := original.ApplyMigration(schema.Migration{Added: []schema.Column{added}})
	if err != nil {
		t.Fatal(err)
	}
	layout, table := segment.NewLayout(migrated), newMemtable(minMemtableRows)
	for id := range int64(rowCount) {
		row := newTextRow(original, id, []byte("narrow"))
		table.add(row, segment.HashKey(row.Key))
	}
	var engine Engine
	engine.blockBuilders.New = func() any { return layout.NewBuilder() }
	view := partView{part: &part{memtable: table}, masked: &maskedRows{}, rows: table.rows}
	block, err := engine.buildBlock(layout, view, 0, rowCount)
	if err != nil || block.segment != nil {
		t.Fatalf("a block of %d bytes was built, with error %v", rowCount*defaultBytes, err)
	}
	if (&memtableSearch{}).addBlock(view, block, 0) {
		t.Fatal("the empty block stands for the rows")
	}
}
