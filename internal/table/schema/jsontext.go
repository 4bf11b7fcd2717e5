package schema

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
)

// This file scans JSON text in place. encoding/json validates the syntax, but
// its decoder would replace unpaired surrogates, accept duplicate members and
// allocate per value.

// MaxJSONDepth is the nesting limit of a json cell.
const MaxJSONDepth = 256

// MaxExtendedJSONDepth replaces MaxJSONDepth in a batch for a PostgreSQL table, in which plain SQL can store deeper
// values. A row with such a cell has the highest depth that encoding/json accepts.
const MaxExtendedJSONDepth = 9999

// JSONDepthError reports that Text is nested too deeply.
type JSONDepthError struct {
	Text            []byte
	depth, maxDepth int
}

func (e *JSONDepthError) Error() string {
	return fmt.Sprintf("the JSON is nested %d levels deep; the limit is %d", e.depth, e.maxDepth)
}

// ValidateJSON checks that text is one UTF-8 JSON value nested at most maxDepth levels.
func ValidateJSON(text []byte, maxDepth int) error {
	if _, depth := SkipJSONValue(text, skipJSONSpace(text, 0)); depth > maxDepth {
		return &JSONDepthError{Text: bytes.Clone(text), depth: depth, maxDepth: maxDepth}
	}
	if !utf8.Valid(text) {
		return ErrInvalidUTF8
	}
	var buffer [512]byte
	if json.Valid(appendJSONSkeleton(buffer[:0], text)) {
		return nil
	}
	err := json.Unmarshal(text, new(json.RawMessage))
	if syntaxError, isSyntaxError := errors.AsType[*json.SyntaxError](err); isSyntaxError {
		return fmt.Errorf("invalid JSON at byte %d: %w", syntaxError.Offset, err)
	}
	return fmt.Errorf("invalid JSON: %w", err)
}

// appendJSONSkeleton appends text without the contents of the strings that have no escape or control
// character. That leaves its validity unchanged, and spares json.Valid most of the bytes of a row.
func appendJSONSkeleton(dst, text []byte) []byte {
	for {
		start := bytes.IndexByte(text, '"')
		if start < 0 {
			return append(dst, text...)
		}
		end := start + 1 + countPlainJSONBytes(text[start+1:]) + 1
		if end <= len(text) && text[end-1] == '"' {
			dst = append(append(dst, text[:start+1]...), '"')
		} else {
			end = skipJSONString(text, start)
			dst = append(dst, text[:end]...)
		}
		text = text[end:]
	}
}

// countPlainJSONBytes returns the length of the prefix of text without a quote, backslash or control character.
func countPlainJSONBytes(text []byte) int {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	count := 0
	for ; count+8 <= len(text); count += 8 {
		// A subtraction sets the high bit of an ASCII byte that is below the subtrahend. A borrow can only mark later bytes.
		word := binary.LittleEndian.Uint64(text[count:])
		if marks := ((word - ones*' ') | ((word ^ ones*'"') - ones) | ((word ^ ones*'\\') - ones)) &^ word & highBits; marks != 0 {
			return count + bits.TrailingZeros64(marks)/8
		}
	}
	for count < len(text) && text[count] >= ' ' && text[count] != '"' && text[count] != '\\' {
		count++
	}
	return count
}

func isJSONSpace(character byte) bool {
	return character == ' ' || character == '\n' || character == '\t' || character == '\r'
}

func skipJSONSpace(text []byte, offset int) int {
	for offset < len(text) && isJSONSpace(text[offset]) {
		offset++
	}
	return offset
}

// skipJSONString returns the offset after the string that starts at offset.
func skipJSONString(text []byte, offset int) int {
	for offset++; ; {
		distance := bytes.IndexByte(text[offset:], '"')
		if distance < 0 {
			return len(text)
		}
		offset += distance + 1
		backslashCount := 0
		for text[offset-2-backslashCount] == '\\' {
			backslashCount++
		}
		if backslashCount%2 == 0 {
			return offset
		}
	}
}

// SkipJSONValue returns the offset after the value that starts at offset, and
// the value's nesting depth. It terminates on any input.
func SkipJSONValue(text []byte, offset int) (end, maxDepth int) {
	for depth := 0; offset < len(text); {
		switch character := text[offset]; {
		case character == '"':
			offset = skipJSONString(text, offset)
		case character == '{' || character == '[':
			depth++
			maxDepth = max(maxDepth, depth)
			offset++
		case depth == 0 && (character == ',' || character == ':' || character == '}' || character == ']' || isJSONSpace(character)):
			return offset, maxDepth
		case character == '}' || character == ']':
			depth--
			offset++
		default:
			offset++
		}
	}
	return offset, maxDepth
}

// VisitJSONMembers calls visit with the decoded name and the raw value of each
// member of object, which must have passed ValidateJSON.
func VisitJSONMembers(object []byte, visit func(name, value []byte) error) error {
	offset := skipJSONSpace(object, 0)
	if object[offset] != '{' {
		return fmt.Errorf("%s is not a JSON object", QuoteExcerpt(object))
	}
	for offset = skipJSONSpace(object, offset+1); object[offset] == '"'; {
		nameEnd := skipJSONString(object, offset)
		name := object[offset+1 : nameEnd-1]
		if bytes.IndexByte(name, '\\') >= 0 {
			var err error
			if name, err = UnquoteJSON(nil, object[offset:nameEnd]); err != nil {
				return err
			}
		}
		valueStart := skipJSONSpace(object, skipJSONSpace(object, nameEnd)+1)
		valueEnd, _ := SkipJSONValue(object, valueStart)
		if err := visit(name, object[valueStart:valueEnd]); err != nil {
			return err
		}
		if offset = skipJSONSpace(object, valueEnd); object[offset] == ',' {
			offset = skipJSONSpace(object, offset+1)
		}
	}
	return nil
}

var unescapedCharacters = [256]byte{'"': '"', '\\': '\\', '/': '/', 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t'}

// UnquoteJSON appends the text of a JSON string literal. It refuses an unpaired surrogate.
func UnquoteJSON(dst, literal []byte) ([]byte, error) {
	if len(literal) < 2 || literal[0] != '"' || literal[len(literal)-1] != '"' {
		return dst, fmt.Errorf("%s is not a JSON string", QuoteExcerpt(literal))
	}
	for rest := literal[1 : len(literal)-1]; ; {
		index := bytes.IndexByte(rest, '\\')
		if index < 0 {
			return append(dst, rest...), nil
		}
		dst, rest = append(dst, rest[:index]...), rest[index:]
		if len(rest) > 1 && unescapedCharacters[rest[1]] != 0 {
			dst, rest = append(dst, unescapedCharacters[rest[1]]), rest[2:]
			continue
		}
		codePoint, length := parseUnicodeEscape(rest), 6
		if utf16.IsSurrogate(codePoint) {
			codePoint, length = utf16.DecodeRune(codePoint, parseUnicodeEscape(rest[6:])), 12
			if codePoint == utf8.RuneError {
				return dst, fmt.Errorf("%s is an unpaired UTF-16 surrogate", rest[:6])
			}
		}
		if codePoint < 0 {
			return dst, fmt.Errorf("%s starts with an invalid escape sequence", QuoteExcerpt(rest))
		}
		dst, rest = utf8.AppendRune(dst, codePoint), rest[length:]
	}
}

// parseUnicodeEscape returns the code unit of a leading \uXXXX, or -1.
func parseUnicodeEscape(text []byte) rune {
	if len(text) < 6 || text[0] != '\\' || text[1] != 'u' {
		return -1
	}
	value, err := strconv.ParseUint(string(text[2:6]), 16, 16)
	if err != nil {
		return -1
	}
	return rune(value)
}

// QuoteJSON appends UTF-8 text as a JSON string literal.
func QuoteJSON(dst, text []byte) []byte {
	const hexDigits = "0123456789abcdef"
	for dst = append(dst, '"'); ; {
		count := countPlainJSONBytes(text)
		if dst = append(dst, text[:count]...); count == len(text) {
			return append(dst, '"')
		}
		character := text[count]
		text = text[count+1:]
		switch character {
		case '"', '\\':
			dst = append(dst, '\\', character)
		case '\n':
			dst = append(dst, `\n`...)
		case '\r':
			dst = append(dst, `\r`...)
		case '\t':
			dst = append(dst, `\t`...)
		default:
			dst = append(dst, '\\', 'u', '0', '0', hexDigits[character>>4], hexDigits[character&15])
		}
	}
}
