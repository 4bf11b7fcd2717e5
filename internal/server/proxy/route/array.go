package route

import (
	"encoding/binary"
	"strings"
)

// splitTextArray reads an array's input syntax. pgtype reads only its output syntax, and keeps the space in {1, 2}.
// A malformed array is an error on the server, whatever this returns for it.
func splitTextArray(text string, elementOID uint32) (elements []datum, err error) {
	var element []byte
	// protectedLength is the length of the prefix of element that quotes or escapes keep from being trimmed.
	protectedLength, isQuoted, isStarted := -1, false, false
	for index := strings.IndexByte(text, '{') + 1; index < len(text); index++ {
		switch c := text[index]; {
		case c == '\\' && index+1 < len(text):
			index++
			element, isStarted = append(element, text[index]), true
			protectedLength = len(element)
		case c == '"':
			isQuoted, isStarted, protectedLength = !isQuoted, true, len(element)
		case isQuoted:
			element = append(element, c)
		case (c == ',' || c == '}') && isStarted:
			for len(element) > max(protectedLength, 0) && isSpace(element[len(element)-1]) {
				element = element[:len(element)-1]
			}
			isNull := protectedLength < 0 && strings.EqualFold(string(element), "null")
			elements = append(elements, datum{text: string(element), isNull: isNull, typeOID: elementOID})
			element, protectedLength, isStarted = element[:0], -1, false
		case c != ',' && c != '{' && c != '}' && (isStarted || !isSpace(c)):
			element, isStarted = append(element, c), true
		}
	}
	return elements, nil
}

// splitBinaryArray reads array_send's format: the dimension count, flags, the element type, two numbers for each
// dimension, and then each element after its length.
func splitBinaryArray(data string) (elements []datum, err error) {
	const headerBytes, dimensionBytes, lengthBytes, maxDimensionCount = 12, 8, 4, 6
	readNumber := func(offset int) uint32 { return binary.BigEndian.Uint32([]byte(data[offset : offset+lengthBytes])) }
	if len(data) < headerBytes || readNumber(0) > maxDimensionCount {
		return nil, ErrUnknownValue
	}
	elementOID := readNumber(8)
	for offset := headerBytes + dimensionBytes*int(readNumber(0)); offset+lengthBytes <= len(data); {
		length := int(int32(readNumber(offset)))
		offset += lengthBytes
		end := offset + max(length, 0)
		if end > len(data) {
			return nil, ErrUnknownValue
		}
		elements = append(elements, datum{data[offset:end], length < 0, true, elementOID})
		offset = end
	}
	return elements, nil
}
