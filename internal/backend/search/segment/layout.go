package segment

import (
	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// Layout is the stored form of a schema's columns.
type Layout struct {
	table       *schema.Schema
	indexed     []int
	parts       []columnParts // by column
	fingerprint uint64
	// recordBytes is the size of a group's record, or 0 if segments have no groups.
	recordBytes int
	// sketchOffsets has the offset of each column's sketch in a record, or 0.
	sketchOffsets []int
}

// NewLayout chooses the structures that each column's search modes need.
func NewLayout(table *schema.Schema) *Layout {
	layout := &Layout{table: table, parts: make([]columnParts, len(table.Columns()))}
	var description wire.Writer
	for index, column := range table.Columns() {
		if layout.parts[index] = chooseParts(column, index == table.KeyColumns()[0]); layout.parts[index] != 0 {
			layout.indexed = append(layout.indexed, index)
		}
		if table.IsAdded(index) && layout.parts[index] == 0 {
			continue // The segments of the previous revision stay readable.
		} else if table.IsAdded(index) {
			description.Int(index)
		}
		description.String(string(column.Type))
		description.Byte(byte(layout.parts[index]))
	}
	for _, index := range table.KeyColumns() {
		description.Int(index)
	}
	layout.fingerprint = xxh3.Hash(description.Buffer)
	layout.planGroups()
	return layout
}

// planGroups leaves them out if the shard key starts the key, because the rows of one value are then adjacent anyway.
func (l *Layout) planGroups() {
	shardKey := l.table.ShardKeyColumn()
	l.sketchOffsets = make([]int, len(l.parts))
	if l.parts[shardKey]&hasDictionary == 0 || shardKey == l.table.KeyColumns()[0] {
		return
	}
	l.recordBytes = rowNumberBytes
	for _, index := range l.indexed {
		if index != shardKey && l.parts[index]&hasCodes != 0 {
			l.sketchOffsets[index] = l.recordBytes
			l.recordBytes++
		}
	}
}

func chooseParts(column schema.Column, isSorted bool) (parts columnParts) {
	for _, mode := range column.Search {
		isNumeric := column.Type.Width() == 8 || column.Type == schema.Timestamp
		switch {
		case mode == schema.SearchMatch:
			parts |= hasWords
		// Zones find a value in a sorted column as fast as postings do.
		case isNumeric && mode == schema.SearchEquality && isSorted,
			isNumeric && (mode == schema.SearchRange || mode == schema.SearchSort):
			parts |= hasCodes
		default:
			parts |= hasCodes | hasDictionary
		}
	}
	if parts == hasWords || parts != 0 && column.Type == schema.Decimal {
		parts |= hasCells
	}
	return parts
}

// GetSchema returns the schema that the layout is for.
func (l *Layout) GetSchema() *schema.Schema { return l.table }

// GetFingerprint identifies the layout. Segments of one layout are unreadable with another.
func (l *Layout) GetFingerprint() uint64 { return l.fingerprint }
