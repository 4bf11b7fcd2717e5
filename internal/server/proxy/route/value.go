package route

import (
	"math"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"
)

type valueKind uint8

const (
	unknownValue valueKind = iota
	nullValue
	trueValue
	falseValue
	holeValue
	parameterValue
	// uniqueValue is from one of uniqueFunctions, and sequenceValue from currval or lastval.
	uniqueValue
	sequenceValue
)

// UnsupportedOID is the type of an argument whose value the planner does not know.
const UnsupportedOID = math.MaxUint32

// value says where a constant of a statement comes from.
type value struct {
	kind valueKind
	// isArray means that the constant is an array, which stands for its elements.
	isNumber, isNegative, isArray bool
	// index is that of the hole or the parameter, from 0.
	index int32
	// storedLength is set for a value that is stored in a varchar(n), which drops the spaces after n characters.
	storedLength int32
	// cast is the outermost.
	cast *cast
}

type cast struct {
	typeName string
	// function is set if the cast stands for a call of one of textFunctions.
	function string
	// maxLength is the n of varchar(n), which truncates, or 0. Any other type modifier makes a value unknown.
	maxLength int
	inner     *cast
	// isIndirect means that the argument is a subquery's column, so the cast does not give a parameter its type.
	isIndirect bool
}

// castTypes has the casts that keep a value of each family, or else are detected when the value is read.
var castTypes = map[ValueType][]string{
	IntegerType: {"int2", "int4", "int8", "numeric"},
	NumericType: {"numeric"},
	TextType:    {"text", "varchar"},
	CharType:    {"text", "varchar", "bpchar"},
}

// isValueOf reports whether v, as a value of column, is its constant in the column's input syntax.
func (v value) isValueOf(column *Column) bool {
	isNumeric := column.Type == IntegerType || column.Type == NumericType
	if v.kind == trueValue || v.kind == falseValue {
		return column.Type == BooleanType && v.cast == nil
	}
	if v.kind == uniqueValue || v.kind == sequenceValue && column.Type != IntegerType {
		return false
	}
	if v.isNumber && !isNumeric {
		// An insert converts a number to text. In a list beside strings it would convert those to numbers first.
		return false
	}
	for current := v.cast; current != nil; current = current.inner {
		// A cast from text calls the type's input function, and citext compares with text by a stricter equality.
		isText := slices.Contains(castTypes[TextType], current.typeName) &&
			(current != v.cast || column.TypeName == "citext")
		isSameFamily := current.typeName == column.TypeName || slices.Contains(castTypes[column.Type], current.typeName)
		if !isText && !isSameFamily {
			return false
		}
		if current.function != "" {
			break // Its argument has been checked as a text.
		}
	}
	return true
}

func (v value) isSequenceValue() bool { return v.kind == sequenceValue }

// datum is a constant as the client sent it.
type datum struct {
	text             string
	isNull, isBinary bool
	typeOID          uint32
}

func (s Statement) readDatum(v value, parameters []Parameter) (datum, error) {
	switch v.kind {
	case nullValue:
		return datum{isNull: true}, nil
	case trueValue:
		return datum{text: "true"}, nil
	case falseValue:
		return datum{text: "false"}, nil
	case parameterValue:
		if int(v.index) >= len(parameters) {
			return datum{isNull: true}, nil // The server rejects the statement.
		}
		parameter := parameters[v.index]
		return datum{string(parameter.Value), parameter.Value == nil, parameter.IsBinary, parameter.TypeOID}, nil
	case holeValue:
		hole := s.query.holes[v.index]
		text := s.query.Text[hole.start:hole.end]
		if v.isNegative {
			text = "-" + text
		}
		if v.isNumber {
			return datum{text: text, typeOID: pgtype.NumericOID}, nil
		}
		if text, isDecoded := decodeString(text, s.query.environment.HasBackslashEscapes); isDecoded {
			return datum{text: text}, nil
		}
	case unknownValue, uniqueValue, sequenceValue:
	}
	return datum{}, ErrUnknownValue
}

// valueReader converts the values of one execution, and keeps the first error.
type valueReader struct {
	statement  Statement
	parameters []Parameter
	evaluate   func(function, argument string) (string, error)
	readBytes  int
	err        error
}

// maxReadBytes limits a statement that uses a long array many times.
const maxReadBytes = 64 << 20

func (r *valueReader) appendTexts(texts []string, values []value, column *Column) []string {
	for _, v := range values {
		if v.isSequenceValue() {
			continue // See Plan.SequenceTables.
		}
		read, err := r.statement.readDatum(v, r.parameters)
		if r.readBytes += len(read.text); r.readBytes > maxReadBytes {
			r.err = ErrUnknownValue
			break
		}
		elements := []datum{read}
		if err == nil && v.isArray && !read.isNull {
			elements, err = splitArray(read)
		}
		if err != nil {
			r.err = err
			continue
		}
		for _, element := range elements {
			previousCount := len(texts)
			if texts = r.appendText(texts, element, v.cast, column); v.storedLength > 0 && len(texts) > previousCount {
				texts[previousCount] = trimExcessSpaces(texts[previousCount], int(v.storedLength))
			}
		}
	}
	return texts
}

// trimExcessSpaces removes the trailing spaces after the first maxLength characters.
func trimExcessSpaces(text string, maxLength int) string {
	trimmed := strings.TrimRight(text, " ")
	return text[:min(len(text), len(trimmed)+max(maxLength-utf8.RuneCountInString(trimmed), 0))]
}

func (r *valueReader) appendText(texts []string, element datum, outermost *cast, column *Column) []string {
	if element = r.applyFunction(element, outermost); element.isNull {
		return texts
	}
	for current := outermost; current != nil && current.function == ""; current = current.inner {
		if current.maxLength > 0 && utf8.RuneCountInString(element.text) > current.maxLength {
			r.err = ErrUnknownValue
		}
		if current.inner != nil || element.typeOID != 0 {
			continue
		}
		if element.typeOID = oidsByName[current.typeName]; current.isIndirect && element.isBinary {
			element.typeOID = UnsupportedOID
		}
	}
	text, result := normalizeDatum(element, column)
	// A user's function is trusted to keep a canonical text. The planner does not know an enum's labels.
	if slices.Contains(column.customSources, element.typeOID) && (column.Type == EnumType || text != element.text) {
		result = unknown
	}
	if r.statement.query.environment.HasOtherEncoding && strings.ContainsFunc(text, isNotASCII) {
		result = unknown
	}
	if result == unknown {
		r.err = ErrUnknownValue
	}
	if result != valid || len(texts) > 0 && texts[len(texts)-1] == text {
		return texts
	}
	return append(texts, text)
}

func isNotASCII(r rune) bool { return r >= utf8.RuneSelf }

var oidsByName = map[string]uint32{
	"int2": pgtype.Int2OID, "int4": pgtype.Int4OID, "int8": pgtype.Int8OID, "numeric": pgtype.NumericOID,
	"text": pgtype.TextOID, "varchar": pgtype.VarcharOID,
}

// typeMaps holds pgtype.Map values, which are not safe for concurrent use.
var typeMaps = sync.Pool{New: func() any { return pgtype.NewMap() }}

// splitArray returns the elements of an array of any dimensions.
func splitArray(array datum) ([]datum, error) {
	if array.typeOID == UnsupportedOID {
		return nil, ErrUnknownValue
	}
	if array.isBinary {
		return splitBinaryArray(array.text)
	}
	types := typeMaps.Get().(*pgtype.Map)
	defer typeMaps.Put(types)
	var elementOID uint32
	if arrayType, isKnown := types.TypeForOID(array.typeOID); isKnown {
		if codec, isArray := arrayType.Codec.(*pgtype.ArrayCodec); isArray {
			elementOID = codec.ElementType.OID
		}
	}
	return splitTextArray(array.text, elementOID)
}
