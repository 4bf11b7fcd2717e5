package pgtable

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const (
	nullLength = 0xffffffff
	// CopyHeader starts the data of a binary COPY: the signature, no flags and no extension.
	CopyHeader = "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00"
	// CopyTrailer ends it.
	CopyTrailer = "\xff\xff"
)

// Codec converts rows of one Mapping. It reuses its buffers, and so is not safe for concurrent use.
type Codec struct {
	*Mapping
	fields, cells [][]byte
	arena         []byte
	// defaultedColumns are those that AppendRow gives their defaults.
	defaultedColumns []defaultedColumn
}

type defaultedColumn struct {
	index int
	cell  []byte
}

// NewCodec returns a Codec for m.
func (m *Mapping) NewCodec() *Codec {
	return &Codec{Mapping: m, fields: make([][]byte, len(m.codecs)), cells: make([][]byte, len(m.codecs))}
}

// newLogCodec returns a Codec that reads the fields of the log, which are all in text format if one is.
func (m *Mapping) newLogCodec(isText bool) *Codec {
	logMapping := *m
	logMapping.codecs, logMapping.IsText = slices.Clone(m.codecs), isText
	for i := range logMapping.codecs {
		logMapping.codecs[i].isText = isText
	}
	return logMapping.NewCodec()
}

// AppendRow appends to dst the key and the value of a row, given as the fields of BuildSelectList. A nil field is NULL.
func (c *Codec) AppendRow(dst []byte, fields [][]byte) (grown, key, value []byte, err error) {
	c.arena = c.arena[:0]
	for i, field := range fields {
		if field != nil {
			field, c.arena, err = c.codecs[i].decode(c.arena, field)
		} else if c.Schema.IsKeyColumn(i) {
			err = fmt.Errorf("a row of table %s has NULL in its key", c.Table.QuotedName())
		}
		if err != nil {
			return dst, nil, nil, &schema.ColumnError{Column: c.ColumnNames[i], Err: err}
		}
		c.cells[i] = field
	}
	for _, column := range c.defaultedColumns {
		c.cells[column.index] = column.cell
	}
	start := len(dst)
	dst = c.Schema.AppendKey(dst, c.cells)
	middle := len(dst)
	dst = c.Schema.AppendValue(dst, c.cells)
	return dst, dst[start:middle:middle], dst[middle:len(dst):len(dst)], nil
}

// CutField splits a field with a 32-bit length from the start of data. It returns false if data ends within the field.
func CutField(data []byte) (field, rest []byte, isComplete bool) {
	if len(data) < 4 {
		return nil, nil, false
	}
	length, data := bigEndian.Uint32(data), data[4:]
	if length == nullLength {
		return nil, data, true
	}
	if uint64(length) > uint64(len(data)) {
		return nil, nil, false
	}
	return data[:length:length], data[length:], true
}

// SplitCopyRow returns the fields of the binary COPY row at the start of data, or false if data has no complete row.
// The result is valid until the next call.
func (c *Codec) SplitCopyRow(data []byte) (fields [][]byte, rest []byte, isComplete bool) {
	if len(data) < 2 || int(bigEndian.Uint16(data)) != len(c.fields) {
		return nil, data, false
	}
	rest = data[2:]
	for i := range c.fields {
		if c.fields[i], rest, isComplete = CutField(rest); !isComplete {
			return nil, data, false
		}
	}
	return c.fields, rest, true
}

// AppendRecord is AppendRow for the result of record_send.
func (c *Codec) AppendRecord(dst, record []byte) (grown, key, value []byte, err error) {
	isComplete := len(record) >= 4 && int(bigEndian.Uint32(record)) == len(c.fields)
	record = record[min(4, len(record)):]
	for i := 0; isComplete && i < len(c.fields); i++ {
		c.fields[i], record, isComplete = CutField(record[min(4, len(record)):])
	}
	if !isComplete {
		return dst, nil, nil, errMalformedField
	}
	return c.AppendRow(dst, c.fields)
}

func (c *Codec) appendField(dst []byte, index int) ([]byte, error) {
	if index < 0 || c.cells[index] == nil {
		return bigEndian.AppendUint32(dst, nullLength), nil
	}
	start := len(dst)
	dst, err := c.codecs[index].encode(append(dst, 0, 0, 0, 0), c.cells[index])
	if err != nil {
		return dst, &schema.ColumnError{Column: c.ColumnNames[index], Err: err}
	}
	bigEndian.PutUint32(dst[start:], uint32(len(dst)-start-4))
	return dst, nil
}

// AppendCopyRow appends a row of BuildCopyStatement. Unless IsText is set, the data needs CopyHeader and CopyTrailer.
func (c *Codec) AppendCopyRow(dst, key, value []byte) (_ []byte, err error) {
	if c.cells, err = c.Schema.DecodeCells(c.cells, key, value); err == nil && c.IsText {
		return c.appendTextCopyRow(dst)
	}
	dst = bigEndian.AppendUint16(dst, uint16(len(c.WrittenColumnNames)))
	for i := 0; err == nil && i < len(c.cells); i++ {
		if c.codecs[i].Generated == "" {
			dst, err = c.appendField(dst, i)
		}
	}
	return dst, err
}

// AppendArrayRow adds a row to the array for BuildRowSource, which it starts if array is empty.
func (c *Codec) AppendArrayRow(array, key, value []byte) (_ []byte, err error) {
	const lengthOffset = 12
	if c.cells, err = c.Schema.DecodeCells(c.cells, key, value); err == nil && c.hasTextRows {
		return c.appendTextArrayRow(array)
	}
	if len(array) == 0 {
		// The dimension count, NULL flag, element type (ignored for a user type), length and lower bound.
		for _, field := range []uint32{1, 0, 0, 0, 1} {
			array = bigEndian.AppendUint32(array, field)
		}
	}
	bigEndian.PutUint32(array[lengthOffset:], bigEndian.Uint32(array[lengthOffset:])+1)
	start := len(array)
	array = bigEndian.AppendUint32(append(array, 0, 0, 0, 0), uint32(len(c.cellIndexes)))
	for i := 0; err == nil && i < len(c.cellIndexes); i++ {
		array, err = c.appendField(bigEndian.AppendUint32(array, c.Table.Columns[i].TypeOID), c.cellIndexes[i])
	}
	bigEndian.PutUint32(array[start:], uint32(len(array)-start-4))
	return array, err
}

// BuildArrayArgument returns the query argument for the result of AppendArrayRow.
func (c *Codec) BuildArrayArgument(array []byte) any {
	if c.hasTextRows {
		return "[" + string(array) + "]"
	}
	return array
}

// encodeTextField returns the text format of a non-NULL cell. The result is valid until the next call.
func (c *Codec) encodeTextField(index int) (_ []byte, err error) {
	if c.arena, err = c.codecs[index].encodeText(c.arena[:0], c.cells[index]); err != nil {
		return nil, &schema.ColumnError{Column: c.ColumnNames[index], Err: err}
	}
	return c.arena, nil
}

func (c *Codec) appendTextCopyRow(dst []byte) ([]byte, error) {
	for i, cell := range c.cells {
		if c.codecs[i].Generated != "" {
			continue
		}
		if cell == nil {
			dst = append(dst, "\\N\t"...)
			continue
		}
		text, err := c.encodeTextField(i)
		if err != nil {
			return dst, err
		}
		dst = append(append(dst, copyEscaper.Replace(string(text))...), '\t')
	}
	dst[len(dst)-1] = '\n'
	return dst, nil
}

var copyEscaper = strings.NewReplacer(`\`, `\\`, "\t", `\t`, "\n", `\n`, "\r", `\r`)

func (c *Codec) appendTextArrayRow(array []byte) ([]byte, error) {
	if len(array) > 0 {
		array = append(array, ',')
	}
	array = append(array, '[')
	for index, cell := range c.cells {
		// A dropped column's cell can have the default with which a migration added it.
		if cell == nil || c.codecs[index].Generated == droppedKind {
			array = append(array, "null,"...)
			continue
		}
		text, err := c.encodeTextField(index)
		if err != nil {
			return array, err
		}
		array = append(schema.QuoteJSON(array, text), ',')
	}
	array[len(array)-1] = ']'
	return array, nil
}
