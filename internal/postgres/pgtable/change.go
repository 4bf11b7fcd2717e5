package pgtable

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"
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
	// cellIndexes has the schema's index of each published column, or -1 for a generated one.
	cellIndexes []int
	// relationErr says why the last Relation message does not match the table.
	relationErr          error
	oldFields, newFields [][]byte
	changes              [2]Change
	unchangedColumns     []int
}

var errMalformedChange = errors.New("the message is malformed")

// NewChangeParser returns a parser that needs SetRelation before its first change.
func (m *Mapping) NewChangeParser() *ChangeParser {
	return &ChangeParser{codec: m.newLogCodec(), relationErr: errMalformedChange, oldFields: make([][]byte, len(m.codecs)), newFields: make([][]byte, len(m.codecs))}
}

// SetRelation takes the definition that the table had when the following changes were made.
func (p *ChangeParser) SetRelation(relation *pglogrepl.RelationMessage) {
	p.cellIndexes, p.relationErr = p.cellIndexes[:0], nil
	matchCount := 0
	for _, published := range relation.Columns {
		column, index := p.codec.Table.FindColumn(published.Name), slices.Index(p.codec.ColumnNames, published.Name)
		if column == nil || column.TypeOID != published.DataType {
			p.relationErr = fmt.Errorf("column %q was added, renamed or given another type", published.Name)
		}
		if p.cellIndexes = append(p.cellIndexes, index); index >= 0 {
			matchCount++
			if isInIdentity := published.Flags&1 != 0; !isInIdentity && p.codec.Schema.IsKeyColumn(index) {
				p.relationErr = fmt.Errorf("the replica identity lacks key column %q", published.Name)
			}
		}
	}
	if p.relationErr == nil && matchCount != len(p.codec.ColumnNames) {
		p.relationErr = errors.New("a column was dropped")
	}
}

// Parse returns the changes of one message: two for an update of the key, and otherwise one.
// The slice is valid until the next call. The keys and values belong to the caller.
func (p *ChangeParser) Parse(message []byte) ([]Change, error) {
	const headerBytes = 5 // the message type and the relation's OID
	if p.relationErr != nil || len(message) < headerBytes {
		return nil, cmp.Or(p.relationErr, errMalformedChange)
	}
	kind, data, changes := pglogrepl.MessageType(message[0]), message[headerBytes:], p.changes[:0]
	var oldKey []byte
	var err error
	p.unchangedColumns = nil
	// The old tuple is the whole row ('O') or its replica identity ('K'). An update that keeps the identity has none.
	if kind == pglogrepl.MessageTypeDelete || len(data) > 0 && data[0] != 'N' {
		if data, err = p.parseTuple(data, "OK", p.oldFields, nil); err != nil {
			return nil, err
		}
		if oldKey, err = p.codec.encodeKey(p.oldFields); err != nil || kind == pglogrepl.MessageTypeDelete {
			return append(changes, Change{Key: oldKey, IsDelete: true}), err
		}
	}
	unchanged := p.oldFields
	if oldKey == nil {
		unchanged = nil
	}
	if _, err := p.parseTuple(data, "N", p.newFields, unchanged); err != nil {
		return nil, err
	}
	size := 0
	for _, field := range p.newFields {
		size += len(field) + 6
	}
	_, key, value, err := p.codec.AppendRow(make([]byte, 0, size), p.newFields)
	if oldKey != nil && !bytes.Equal(oldKey, key) {
		changes = append(changes, Change{Key: oldKey, IsDelete: true})
	}
	return append(changes, Change{Key: key, Value: value, UnchangedColumns: p.unchangedColumns}), err
}

// parseTuple fills fields from the tuple at the start of data. An unchanged TOAST value is taken from unchanged, if that has it.
func (p *ChangeParser) parseTuple(data []byte, tags string, fields, unchanged [][]byte) (rest []byte, err error) {
	if len(data) < 3 || strings.IndexByte(tags, data[0]) < 0 || int(bigEndian.Uint16(data[1:])) != len(p.cellIndexes) {
		return nil, errMalformedChange
	}
	data = data[3:]
	for _, index := range p.cellIndexes {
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
	key = make([]byte, 0, 16)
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
