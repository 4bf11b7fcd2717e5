package pgtable

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// Change is a put or a delete of one key.
type Change struct {
	Key, Value []byte
	IsDelete   bool
	// UnchangedColumns are the schema's indexes of the TOAST values that an update kept and the message lacks. Value has NULL for them.
	UnchangedColumns []int
}

// ChangeParser reads pgoutput's binary Insert, Update and Delete messages. Unlike pglogrepl.Parse,
// it allocates nothing per column. It is not safe for concurrent use.
type ChangeParser struct {
	codec *Codec
	// relations has the table, or each partition that has had a change, by OID. relation is that of the current message.
	relations map[uint32]*publishedRelation
	relation  *publishedRelation
	// hasOldValues makes every update a delete and a put, and gives each delete the old row, as NetChanges needs.
	hasOldValues         bool
	oldFields, newFields [][]byte
	changes              [2]Change
	unchangedColumns     []int
}

// publishedRelation is the content of a Relation message. Partitions can have their columns in different orders.
type publishedRelation struct {
	// cellIndexes has the schema's index of each published column, or -1 for a generated or dropped one.
	cellIndexes []int
	// defaultedColumns were added by a later migration, and so have their defaults in the relation's rows.
	defaultedColumns []defaultedColumn
	// err says why the relation does not match the table, and identityErr why its updates and deletes cannot be read.
	err, identityErr error
}

var errMalformedChange = errors.New("the message is malformed")

// ErrNarrowIdentity is wrapped by the error for an update or a delete that does not identify its old row.
var ErrNarrowIdentity = errors.New("the replica identity lacks")

// NewChangeParser returns a parser that needs SetRelation before a relation's first change.
func (m *Mapping) NewChangeParser() *ChangeParser { return m.NewLogParser(m.IsText) }

// NewLogParser is NewChangeParser for a log that has the text format if isText is set, as another table may need.
func (m *Mapping) NewLogParser(isText bool) *ChangeParser {
	return &ChangeParser{
		codec: m.newLogCodec(isText), relations: map[uint32]*publishedRelation{},
		hasOldValues: m.Table.HasDeferrableKey(),
		oldFields:    make([][]byte, len(m.codecs)), newFields: make([][]byte, len(m.codecs)),
	}
}

// SetRelation takes the definition that a relation had when its following changes were made.
func (p *ChangeParser) SetRelation(message *pglogrepl.RelationMessage) { p.setRelation(message, nil) }

// SetEarlierRelation is SetRelation for a relation that has gained or lost columns since, in migrations that the schema
// does not record. missingValues is the result of Table.ReadMissingValues.
func (p *ChangeParser) SetEarlierRelation(message *pglogrepl.RelationMessage, missingValues map[string]string) error {
	missingCells := make([][]byte, len(p.codec.codecs))
	for index, codec := range p.codec.codecs {
		text, hasValue := missingValues[codec.Name]
		if !hasValue {
			continue
		}
		var err error
		if missingCells[index], _, err = codec.decodeText(nil, []byte(text)); err != nil {
			return &schema.ColumnError{Column: codec.Name, Err: err}
		}
	}
	p.setRelation(message, missingCells)
	return nil
}

// setRelation is SetEarlierRelation unless missingCells is nil.
func (p *ChangeParser) setRelation(message *pglogrepl.RelationMessage, missingCells [][]byte) {
	relation, table := &publishedRelation{}, p.codec.Schema
	for _, published := range message.Columns {
		column, index := p.codec.Table.FindColumn(published.Name), slices.Index(p.codec.ColumnNames, published.Name)
		if column == nil && (missingCells != nil || index >= 0 && table.IsDropped(index)) {
			index = -1
		} else if column == nil || !column.hasFormatOf(published.DataType) || index < 0 && column.Generated == "" {
			relation.err = fmt.Errorf("column %q was added, renamed or given another type", published.Name)
		}
		if relation.cellIndexes = append(relation.cellIndexes, index); index < 0 {
			continue
		}
		if isInIdentity := published.Flags&1 != 0; !isInIdentity && p.codec.Schema.IsKeyColumn(index) {
			relation.identityErr = fmt.Errorf("%w key column %q", ErrNarrowIdentity, published.Name)
		}
	}
	if p.hasOldValues && message.ReplicaIdentity != 'f' {
		relation.identityErr = fmt.Errorf("%w the whole row, which a deferrable primary key needs", ErrNarrowIdentity)
	}
	for index := range p.codec.ColumnNames {
		switch {
		case table.IsDropped(index) || slices.Contains(relation.cellIndexes, index):
		case table.IsAdded(index):
			relation.defaultedColumns = append(relation.defaultedColumns, defaultedColumn{index, table.GetDefault(index)})
		case missingCells != nil && !table.IsKeyColumn(index):
			relation.defaultedColumns = append(relation.defaultedColumns, defaultedColumn{index, missingCells[index]})
		case relation.err == nil:
			relation.err = errors.New("a column was dropped")
		}
	}
	p.relations[message.RelationID] = relation
}

// headerBytes is the length of a change's message type and relation OID.
const headerBytes = 5

// GetRelationID returns the OID of the relation that an Insert, Update or Delete message is about, or 0 if it has none.
func GetRelationID(message []byte) uint32 {
	if len(message) < headerBytes {
		return 0
	}
	return bigEndian.Uint32(message[1:])
}

// Parse returns the changes of one message: two for an update of the key, and otherwise one.
// The slice is valid until the next call. The keys and values belong to the caller.
func (p *ChangeParser) Parse(message []byte) ([]Change, error) {
	if p.relation = p.relations[GetRelationID(message)]; p.relation == nil || len(message) < headerBytes {
		return nil, errMalformedChange
	}
	kind, data, changes := pglogrepl.MessageType(message[0]), message[headerBytes:], p.changes[:0]
	if p.relation.err != nil || p.relation.identityErr != nil && kind != pglogrepl.MessageTypeInsert {
		return nil, cmp.Or(p.relation.err, p.relation.identityErr)
	}
	var oldKey, oldValue []byte
	var err error
	p.unchangedColumns, p.codec.defaultedColumns = nil, p.relation.defaultedColumns
	for _, column := range p.relation.defaultedColumns {
		p.oldFields[column.index], p.newFields[column.index] = nil, nil
	}
	// The old tuple is the whole row ('O') or its replica identity ('K'). An update that keeps the identity has none.
	if kind == pglogrepl.MessageTypeDelete || len(data) > 0 && data[0] != 'N' {
		if data, err = p.parseTuple(data, "OK", p.oldFields, nil); err != nil {
			return nil, err
		}
		if p.hasOldValues {
			_, oldKey, oldValue, err = p.codec.AppendRow(nil, p.oldFields)
		} else {
			oldKey, err = p.codec.encodeKey(p.oldFields)
		}
		if err != nil || kind == pglogrepl.MessageTypeDelete {
			return append(changes, Change{Key: oldKey, Value: oldValue, IsDelete: true}), err
		}
	}
	unchanged := p.oldFields
	if oldKey == nil {
		unchanged = nil
	}
	if _, err := p.parseTuple(data, "N", p.newFields, unchanged); err != nil {
		return nil, err
	}
	size := len(p.codec.Schema.GetKeyPrefix())
	for _, field := range p.newFields {
		size += len(field) + 6
	}
	_, key, value, err := p.codec.AppendRow(make([]byte, 0, size), p.newFields)
	if oldKey != nil && (p.hasOldValues || !bytes.Equal(oldKey, key)) {
		changes = append(changes, Change{Key: oldKey, Value: oldValue, IsDelete: true})
	}
	return append(changes, Change{Key: key, Value: value, UnchangedColumns: p.unchangedColumns}), err
}

// parseTuple fills fields from the tuple at the start of data. An unchanged TOAST value is taken from unchanged, if that has it.
func (p *ChangeParser) parseTuple(data []byte, tags string, fields, unchanged [][]byte) (rest []byte, err error) {
	if len(data) < 3 || strings.IndexByte(tags, data[0]) < 0 || int(bigEndian.Uint16(data[1:])) != len(p.relation.cellIndexes) {
		return nil, errMalformedChange
	}
	data = data[3:]
	for _, index := range p.relation.cellIndexes {
		if len(data) == 0 {
			return nil, errMalformedChange
		}
		var field []byte
		kind, isValid := data[0], true
		switch data = data[1:]; {
		case kind == pglogrepl.TupleDataTypeBinary, kind == pglogrepl.TupleDataTypeText && (index < 0 || p.codec.IsText):
			field, data, isValid = CutField(data)
		case kind == pglogrepl.TupleDataTypeToast && index >= 0 && unchanged != nil && unchanged[index] != nil:
			field = unchanged[index]
		case kind == pglogrepl.TupleDataTypeToast && index >= 0:
			p.unchangedColumns = append(p.unchangedColumns, index)
		default:
			isValid = kind == pglogrepl.TupleDataTypeNull || index < 0
		}
		if !isValid {
			return nil, errMalformedChange
		}
		if index >= 0 {
			fields[index] = field
		}
	}
	return data, nil
}

// encodeKey returns the key of a row given as fields, in new memory.
func (c *Codec) encodeKey(fields [][]byte) (key []byte, err error) {
	prefix := c.Schema.GetKeyPrefix()
	key = append(make([]byte, 0, len(prefix)+16), prefix...)
	for _, index := range c.Schema.KeyColumns() {
		var cell []byte
		if fields[index] == nil {
			return nil, fmt.Errorf("key column %q is NULL", c.ColumnNames[index])
		}
		if cell, c.arena, err = c.codecs[index].decode(c.arena[:0], fields[index]); err != nil {
			return nil, err
		}
		key = c.Schema.AppendKeyCell(key, index, cell)
	}
	return key, nil
}
