package schema

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
)

// A key is the concatenation of the key cells. A cell of varying width has each
// zero byte escaped as 0x00 0xff and ends with 0x00 0x01, which keeps byte order
// equal to tuple order.
const (
	keyEscapedZero = 0xff
	keyTerminator  = 0x01
)

var errMalformedKey = errors.New("the key encoding is malformed")

// AppendKey appends the key of cells, whose key cells must be valid and not NULL.
func (s *Schema) AppendKey(dst []byte, cells [][]byte) []byte {
	dst = append(dst, s.keyPrefix...)
	for _, index := range s.keyColumns {
		dst = s.AppendKeyCell(dst, index, cells[index])
	}
	return dst
}

// AppendKeyCell appends the key encoding of one cell of the column at index.
func (s *Schema) AppendKeyCell(dst []byte, index int, cell []byte) []byte {
	if s.widths[index] != 0 {
		return append(dst, cell...)
	}
	for {
		zero := bytes.IndexByte(cell, 0)
		if zero < 0 {
			return append(append(dst, cell...), 0, keyTerminator)
		}
		dst = append(append(dst, cell[:zero]...), 0, keyEscapedZero)
		cell = cell[zero+1:]
	}
}

// cutKeyCell returns the first cell of key and the remainder. The cell is nil if
// the key is malformed, and aliases key unless it contains a zero byte.
func cutKeyCell(key []byte, width int) (cell, rest []byte) {
	if width != 0 {
		if len(key) < width {
			return nil, nil
		}
		return key[:width:width], key[width:]
	}
	var unescaped []byte
	for {
		zero := bytes.IndexByte(key, 0)
		switch {
		case zero < 0 || zero+1 == len(key):
			return nil, nil
		case key[zero+1] == keyEscapedZero:
			unescaped, key = append(unescaped, key[:zero+1]...), key[zero+2:]
		case key[zero+1] != keyTerminator:
			return nil, nil
		case unescaped == nil:
			return key[:zero:zero], key[zero+2:]
		default:
			return append(unescaped, key[:zero]...), key[zero+2:]
		}
	}
}

func validateKeySize(byteCount int) error {
	if byteCount > MaxKeyBytes {
		return fmt.Errorf("%w: the key has %d bytes; the limit is %d", ErrTooLarge, byteCount, MaxKeyBytes)
	}
	return nil
}

// ValidateKey checks that key is the canonical encoding of valid key cells.
func (s *Schema) ValidateKey(key []byte) error {
	if err := validateKeySize(len(key)); err != nil {
		return err
	}
	key = s.cutKeyPrefix(key)
	for _, index := range s.keyColumns {
		var cell []byte
		if cell, key = cutKeyCell(key, s.widths[index]); cell == nil {
			return errMalformedKey
		}
		if err := s.definition.Columns[index].Type.ValidateCell(cell); err != nil {
			return s.newColumnError(index, err)
		}
	}
	if len(key) > 0 {
		return errMalformedKey
	}
	return nil
}

// FormatKey returns a key for messages, such as "17/4", or its hexadecimal
// digits if it is malformed. That of a member of a Group starts with its table's name.
func (s *Schema) FormatKey(key []byte) string {
	if s.ValidateKey(key) != nil {
		return fmt.Sprintf("0x%x", key)
	}
	var text, cell []byte
	if len(s.keyPrefix) > 0 {
		text, key = append([]byte(s.definition.Table), ' '), s.cutKeyPrefix(key)
	}
	for position, index := range s.keyColumns {
		if position > 0 {
			text = append(text, '/')
		}
		cell, key = cutKeyCell(key, s.widths[index])
		text = s.definition.Columns[index].Type.AppendText(text, cell)
	}
	return string(text)
}

// ExtractShardKey returns the shard key cell of key, or nil if key is malformed.
func (s *Schema) ExtractShardKey(key []byte) []byte {
	key = s.cutKeyPrefix(key)
	for _, index := range s.keyColumns {
		var cell []byte
		if cell, key = cutKeyCell(key, s.widths[index]); index == s.shardKeyColumn {
			return cell
		}
	}
	return nil
}

// ComputeShard returns the shard of key, or 0 if key is malformed.
func (s *Schema) ComputeShard(key []byte, shardCount int) int {
	return s.ComputeShardOfCell(s.ExtractShardKey(key), shardCount)
}

// ComputeShardOfCell returns the shard of a shard key cell: the first four bytes
// of the SHA-256 of its text form (for type bytes, of the bytes), as a big-endian
// unsigned integer, modulo shardCount. Stored data depends on this definition.
func (s *Schema) ComputeShardOfCell(cell []byte, shardCount int) int {
	if cell == nil || shardCount == 1 {
		return 0
	}
	var buffer [40]byte
	if columnType := s.definition.Columns[s.shardKeyColumn].Type; columnType != String && columnType != Bytes {
		cell = columnType.AppendText(buffer[:0], cell)
	}
	digest := sha256.Sum256(cell)
	return int(binary.BigEndian.Uint32(digest[:]) % uint32(shardCount))
}
