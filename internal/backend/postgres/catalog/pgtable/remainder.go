package pgtable

import (
	"bytes"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// RoundCell returns the nearest cell that PostgreSQL can store: it has no nanoseconds in a timestamp, and no U+0000 in text.
func RoundCell(cellType schema.Type, cell []byte) (rounded []byte, isRounded bool) {
	switch {
	case cellType == schema.String && bytes.IndexByte(cell, 0) >= 0:
		return bytes.ReplaceAll(cell, []byte{0}, []byte("\uFFFD")), true
	case cellType == schema.Timestamp && cell != nil && bigEndian.Uint32(cell[8:])%1000 != 0:
		return bigEndian.AppendUint32(bytes.Clone(cell[:8]), bigEndian.Uint32(cell[8:])/1000*1000), true
	default:
		return cell, false
	}
}

// roundColumn is RoundCell, and removes the value of a dropped column, which the built-in store still has.
func (c *Codec) roundColumn(index int, cell []byte) (rounded []byte, isChanged bool) {
	if c.GetColumn(index).Generated == droppedKind {
		return nil, cell != nil
	}
	return RoundCell(c.Schema.Columns()[index].Type, cell)
}

// Round returns a value as PostgreSQL can store it, and a patch that restores the original.
// The patch is nil, and the value unchanged, if nothing had to be rounded.
func (c *Codec) Round(key, value []byte) (rounded, remainder []byte) {
	cells, err := c.Schema.DecodeCells(c.cells, key, value)
	if err != nil {
		return value, nil // Encoding the row reports the error.
	}
	var isRounded []bool
	var originals [][]byte
	for _, index := range c.Schema.ValueColumns() {
		if cell, isChanged := c.roundColumn(index, cells[index]); isChanged {
			if isRounded == nil {
				isRounded, originals = make([]bool, len(cells)), make([][]byte, len(cells))
			}
			isRounded[index], originals[index], cells[index] = true, cells[index], cell
		}
	}
	if isRounded == nil {
		return value, nil
	}
	return c.Schema.AppendValue(make([]byte, 0, len(value)), cells), c.Schema.AppendPatch(nil, originals, isRounded)
}

// Restore reverses Round. It returns stored as it is if that is not the rounded original, so that verify sees the difference.
func (c *Codec) Restore(key, stored, remainder []byte) []byte {
	if remainder == nil {
		return stored
	}
	original, err := c.Schema.ApplyPatch(nil, stored, remainder)
	if rounded, _ := c.Round(key, original); err != nil || !bytes.Equal(rounded, stored) {
		return stored
	}
	return original
}
