package transfer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"regexp"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// jsonFormat reads one object per line, or else an array or sequence of objects in any layout.
type jsonFormat struct {
	matcher columnMatcher
	// lineEnd is 0 if objects are not one per line.
	lineEnd byte
}

// newJSONFormat detects the layout from sample, which starts at the first value.
func newJSONFormat(table *schema.Schema, sample []byte) *jsonFormat {
	format := &jsonFormat{matcher: newColumnMatcher(table), lineEnd: '\n'}
	firstLine := bytes.TrimSpace(sample[:measureLine(sample)])
	switch {
	case bytes.HasPrefix(firstLine, []byte("[")) || string(firstLine) == "{":
		format.lineEnd = 0
	case bytes.IndexByte(sample, '\n') < 0 && bytes.IndexByte(sample, '\r') >= 0:
		format.lineEnd = '\r'
	}
	return format
}

// arrayPunctuation is what may stand between the objects of an array.
const arrayPunctuation = "[], \t\r\n"

func (f *jsonFormat) measureRecord(data []byte, isFinal bool) int {
	length := len(data)
	switch {
	case f.lineEnd != 0:
		if index := bytes.IndexByte(data, f.lineEnd); index >= 0 {
			return index + 1
		}
	case data[0] == '{':
		length, _ = schema.SkipJSONValue(data, 0)
	default:
		// The text between objects is a record of its own, so that each object has its own line number.
		if length -= len(bytes.TrimLeft(data, arrayPunctuation)); length == 0 {
			length = measureLine(data)
		}
	}
	if length == len(data) && !isFinal {
		return 0
	}
	return length
}

var (
	errRepeatedMember = errors.New("given twice")
	errUnclosedArray  = errors.New("the JSON array has no closing bracket, so the input is truncated")
)

// nonFiniteNumber is invalid JSON that Python writes. It leaves no doubt where its object ends.
var nonFiniteNumber = regexp.MustCompile(`NaN|Infinity`)

func (f *jsonFormat) parseRecord(p *rowParser, record []byte) (bool, error) {
	object := bytes.TrimPrefix(bytes.TrimSuffix(bytes.TrimSpace(record), []byte(",")), []byte("\ufeff"))
	if isDecoration(object) {
		return false, nil
	}
	if f.lineEnd == 0 && len(bytes.TrimLeft(object, arrayPunctuation)) == 0 {
		p.openArrayCount += bytes.Count(object, []byte("[")) - bytes.Count(object, []byte("]"))
		return false, nil
	}
	maxDepth := schema.MaxJSONDepth
	if p.options.isPostgreSQL() {
		maxDepth = schema.MaxExtendedJSONDepth
	}
	if err := schema.ValidateJSON(object, maxDepth+1); err != nil {
		if f.lineEnd == 0 && bytes.IndexByte(object[1:], '{') >= 0 && !json.Valid(nonFiniteNumber.ReplaceAll(object, []byte("0"))) {
			return true, &fatalError{err}
		}
		return true, err
	}
	var unknownNames [][]byte
	err := schema.VisitJSONMembers(object, func(name, value []byte) error {
		index := f.matcher.findColumn(name)
		switch {
		case index < 0:
			if len(unknownNames) < maxNoteCount {
				unknownNames = append(unknownNames, name)
			}
			return nil
		case p.builder.IsSet(index):
			return p.newColumnError(index, errRepeatedMember)
		default:
			return p.setJSONValue(index, value)
		}
	})
	if err == nil && len(unknownNames) > 0 {
		err = checkUnknownColumn(p.schema, p.options, string(unknownNames[0]), p.builder.IsSet)
	}
	if err != nil {
		return true, err
	}
	for index, column := range p.schema.Columns() {
		if !p.builder.IsSet(index) && !p.schema.IsDropped(index) {
			p.notes.add(p.line, "a row that lacks column %q gets its default, or NULL", column.Name)
		}
	}
	for _, name := range unknownNames {
		p.notes.add(p.line, noteUnknownColumn, string(name))
	}
	return true, nil
}

// setJSONValue also accepts a scalar of another JSON type than the API's, if its text fits the column.
func (p *rowParser) setJSONValue(index int, value []byte) (err error) {
	columnType, first := p.schema.Columns()[index].Type, value[0]
	switch {
	case columnType == schema.JSON || first == '{' || first == '[' || schema.IsJSONNull(value) || (first == '"' && columnType == schema.String):
		return cmp.Or(p.acceptDeepJSON(index, p.builder.SetJSON(index, value)), p.checkParsedScalars(index))
	case first != '"' && columnType == schema.Int64:
		return p.setNumber(index, value, '.')
	case first != '"' && columnType != schema.Bytes:
		return p.builder.SetText(index, value)
	}
	if p.text, err = schema.UnquoteJSON(p.text[:0], value); err != nil {
		return p.newColumnError(index, err)
	}
	if columnType == schema.Bytes {
		return p.setBytes(index, p.text, isBase64InJSON(value))
	}
	if text := bytes.TrimSpace(p.text); len(text) > 0 {
		return p.setSpelledValue(index, text)
	}
	p.builder.SetCell(index, nil)
	return nil
}
