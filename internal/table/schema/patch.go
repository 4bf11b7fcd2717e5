package schema

import (
	"encoding/binary"
	"math/bits"
)

// ColumnSet is a set of column indexes below 64, one bit each.
type ColumnSet = uint64

// cutPatchEntry splits patch after its first entry. For an empty patch, index is MaxColumnCount.
func cutPatchEntry(patch []byte) (index int, entry, rest []byte, ok bool) {
	if len(patch) == 0 {
		return MaxColumnCount, nil, nil, true
	}
	header, size := binary.Uvarint(patch)
	if size <= 0 || header >= 2*defaultMarker {
		return 0, nil, nil, false
	}
	if rest, ok = patch[size:], true; header < defaultMarker {
		_, rest, ok = cutField(rest)
	}
	return int(header % defaultMarker), patch[:len(patch)-len(rest)], rest, ok
}

// GetPatchedColumns returns the columns that patch sets, or 0 if it is malformed or they do not fit a ColumnSet.
func GetPatchedColumns(patch []byte) (columns ColumnSet) {
	for len(patch) > 0 {
		index, _, rest, ok := cutPatchEntry(patch)
		if !ok || index >= 64 {
			return 0
		}
		columns, patch = columns|1<<index, rest
	}
	return columns
}

// ListPatchedColumns returns the indexes of the columns that a valid patch sets.
func ListPatchedColumns(patch []byte) (indexes []int) {
	for len(patch) > 0 {
		var index int
		index, _, patch, _ = cutPatchEntry(patch)
		indexes = append(indexes, index)
	}
	return indexes
}

// ComposePatches appends the patch that has the effect of older and then newer. dst must not overlap them.
func ComposePatches(dst, older, newer []byte) ([]byte, error) {
	for len(older) > 0 || len(newer) > 0 {
		olderIndex, olderEntry, olderRest, isOlderValid := cutPatchEntry(older)
		newerIndex, newerEntry, newerRest, isNewerValid := cutPatchEntry(newer)
		switch {
		case !isOlderValid || !isNewerValid:
			return dst, errMalformedPatch
		case olderIndex < newerIndex:
			dst, older = append(dst, olderEntry...), olderRest
		case olderIndex == newerIndex:
			dst, older, newer = append(dst, newerEntry...), olderRest, newerRest
		default:
			dst, newer = append(dst, newerEntry...), newerRest
		}
	}
	return dst, nil
}

// ExtractPatch appends the patch that sets columns to their cells in value. The result is the same in every revision.
func (s *Schema) ExtractPatch(dst, value []byte, columns ColumnSet) ([]byte, error) {
	for _, index := range s.fieldColumns {
		cell, rest, ok := cutField(value)
		if !ok {
			return dst, errMalformedValue
		}
		if value = rest; columns&(1<<index) != 0 {
			dst = appendEntry(dst, index, cell)
		}
	}
	stored := s.readEntries(value, false)
	for added := columns >> s.originalCount << s.originalCount; added != 0; added &= added - 1 {
		index := bits.TrailingZeros64(added)
		for stored.index < index {
			stored.advance()
		}
		if stored.index == index {
			dst = appendEntry(dst, index, stored.cell)
		} else {
			dst = binary.AppendUvarint(dst, uint64(defaultMarker+index))
		}
	}
	if stored.isMalformed {
		return dst, errMalformedValue
	}
	return dst, nil
}
