package pgtable

import (
	"bytes"
	"errors"
	"strings"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// An array's cell is a JSON array of the same shape. Finite numbers and booleans keep their JSON types, and any other
// element is a string in PostgreSQL's text format. JSON cannot express a lower bound other than 1, so such an array is
// one string, such as "[0:1]={7,8}".

func (c *cellCodec) isJSONArray() bool { return c.IsArray && c.cellType == schema.JSON }

// appendJSONArray converts the result of array_out.
func (c *cellCodec) appendJSONArray(dst, literal []byte) ([]byte, error) {
	if !bytes.HasPrefix(literal, []byte("{")) {
		return schema.QuoteJSON(dst, literal), nil
	}
	elementType, terminators := typeMappings[c.ElementOID].cellType, c.Delimiter+"}"
	var unescaped []byte
	for len(literal) > 0 {
		length := 1
		switch literal[0] {
		case '{':
			dst = append(dst, '[')
		case '}':
			dst = append(dst, ']')
		case c.Delimiter[0]:
			dst = append(dst, ',')
		case '"':
			if unescaped, length = unquoteElement(unescaped[:0], literal); length == 0 {
				return dst, errMalformedField
			}
			dst = schema.QuoteJSON(dst, unescaped)
		default:
			if length = bytes.IndexAny(literal, terminators); length < 0 {
				return dst, errMalformedField
			}
			dst = appendJSONElement(dst, elementType, literal[:length])
		}
		literal = literal[length:]
	}
	return dst, nil
}

// unquoteElement appends the quoted element at the start of literal, and returns its length there, or 0 if it has no
// end.
func unquoteElement(dst, literal []byte) (element []byte, length int) {
	for index := 1; index < len(literal); index++ {
		if literal[index] == '"' {
			return dst, index + 1
		}
		if literal[index] == '\\' && index+1 < len(literal) {
			index++
		}
		dst = append(dst, literal[index])
	}
	return dst, 0
}

// appendJSONElement converts an element without quotes, which is never empty.
func appendJSONElement(dst []byte, elementType schema.Type, element []byte) []byte {
	isNumeric := elementType == schema.Int64 || elementType == schema.Float64 || elementType == schema.Decimal
	switch {
	case string(element) == "NULL":
		return append(dst, "null"...)
	case elementType == schema.Bool && element[0] == 't':
		return append(dst, "true"...)
	case elementType == schema.Bool:
		return append(dst, "false"...)
	case isNumeric && element[len(element)-1] <= '9': // NaN and Infinity end with a letter.
		return append(dst, element...)
	default:
		return schema.QuoteJSON(dst, element)
	}
}

// appendArrayLiteral converts valid JSON to the input of array_in. An object becomes an element with its JSON text.
func (c *cellCodec) appendArrayLiteral(dst, cell []byte) (_ []byte, err error) {
	start := len(dst)
	switch cell = bytes.TrimSpace(cell); {
	case bytes.HasPrefix(cell, []byte(`"`)):
		dst, err = schema.UnquoteJSON(dst, cell)
		cell = nil
	case !bytes.HasPrefix(cell, []byte("[")):
		return dst, errors.New("the value of type " + c.SQLType + " must be a JSON array")
	}
	var end int
	for offset := 0; offset < len(cell) && err == nil; offset = end {
		switch end = offset + 1; cell[offset] {
		case ' ', '\t', '\r', '\n':
		case '[':
			dst = append(dst, '{')
		case ']':
			dst = append(dst, '}')
		case ',':
			dst = append(dst, c.Delimiter...)
		default:
			if end, _ = schema.SkipJSONValue(cell, offset); end <= offset {
				return dst, errMalformedField
			}
			dst, err = appendArrayElement(dst, cell[offset:end])
		}
	}
	if err != nil {
		return dst, err
	}
	return dst, validateText(dst[start:])
}

func appendArrayElement(dst, value []byte) (_ []byte, err error) {
	if string(value) == "null" {
		return append(dst, "NULL"...), nil
	}
	if value[0] == '"' {
		value, err = schema.UnquoteJSON(nil, value)
	}
	return append(append(append(dst, '"'), elementEscaper.Replace(string(value))...), '"'), err
}

var elementEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)
