package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/tablesplit/tablesplit/internal/query"
)

// FindMisindexedRows compares everything that queries read with the rows, and returns the rows that some query would
// wrongly find or miss. A checksum cannot do that: it also passes for a segment that was built wrong.
// It returns an error if a row cannot be found by its key, so that not even a newer version would replace it.
func (s *Segment) FindMisindexedRows() (Bitset, error) {
	c := indexChecker{rowCount: s.GetRowCount(), misindexed: NewBitset(s.GetRowCount())}
	if err := c.checkKeys(s); err != nil {
		return nil, err
	}
	for _, index := range s.layout.indexed {
		stored := &s.columns[index]
		if stored.parts&hasCodes != 0 {
			c.checkZones(stored)
		}
		if stored.parts&hasDictionary != 0 {
			c.checkTerms(stored)
		}
		if stored.parts&hasWords != 0 {
			c.checkWords(stored)
		}
	}
	if c.misindexed.Count() == 0 {
		return nil, nil
	}
	return c.misindexed, nil
}

// indexChecker derives the expected postings from the cells. It shares no code with Builder, whose output it checks.
type indexChecker struct {
	rowCount   int
	misindexed Bitset
}

func (c *indexChecker) markAllRows() {
	for row := range c.rowCount {
		c.misindexed.Add(row)
	}
}

// checkKeys also checks the key columns, which are not part of a row's value.
func (c *indexChecker) checkKeys(s *Segment) (err error) {
	var cells [][]byte
	buffer := make([]byte, numericCellBytes)
	for row := range c.rowCount {
		key := s.GetKey(row)
		cells, err = s.layout.table.DecodeCells(cells, key, nil)
		if found, isFound := s.FindRow(key, HashKey(key)); err != nil || !isFound || found != row {
			return fmt.Errorf("row %d of the segment cannot be found by its key %x: run `tablesplit rebuild search`", row, key)
		}
		for _, index := range s.layout.table.KeyColumns() {
			if s.layout.parts[index] != 0 && !bytes.Equal(s.columns[index].getCell(row, buffer), cells[index]) {
				c.misindexed.Add(row)
			}
		}
	}
	return nil
}

func (c *indexChecker) checkZones(stored *column) {
	for zone := range countZones(c.rowCount) {
		bounds := stored.getZone(zone).intersect(stored.bounds)
		for row := zone * zoneRows; row < min((zone+1)*zoneRows, c.rowCount); row++ {
			if code := stored.codes.get(row); (code < bounds.low || code > bounds.high) && !stored.nulls.contains(row) {
				c.misindexed.Add(row)
			}
		}
	}
}

func (c *indexChecker) checkTerms(stored *column) {
	c.checkPostings(&stored.terms, &stored.termPostings, func(row int, ordinals []int) []int {
		if stored.nulls.contains(row) {
			return ordinals
		}
		ordinal := int(stored.codes.get(row))
		if stored.parts&hasCells != 0 &&
			!bytes.Equal(stored.terms.get(ordinal), query.NewTerm(stored.columnType, stored.cells.get(row))) {
			c.misindexed.Add(row)
		}
		return append(ordinals, ordinal)
	})
}

func (c *indexChecker) checkWords(stored *column) {
	ordinalsByWord := make(map[string]int, stored.words.count)
	for ordinal := range stored.words.count {
		ordinalsByWord[string(stored.words.get(ordinal))] = ordinal
	}
	var tokenizer query.Tokenizer
	c.checkPostings(&stored.words, &stored.wordPostings, func(row int, ordinals []int) []int {
		tokenizer.Reset(stored.getCell(row, nil))
		for word := tokenizer.NextWord(); word != nil; word = tokenizer.NextWord() {
			if ordinal, exists := ordinalsByWord[string(word)]; exists {
				ordinals = append(ordinals, ordinal)
			} else {
				c.misindexed.Add(row)
			}
		}
		return ordinals
	})
}

// checkPostings compares the rows of each term with the terms of each row, which appendOrdinals returns.
func (c *indexChecker) checkPostings(terms *storedStrings, stored *postings, appendOrdinals func(int, []int) []int) {
	cursors := make([]postingCursor, terms.count)
	for ordinal := range cursors {
		if ordinal > 0 && bytes.Compare(terms.get(ordinal-1), terms.get(ordinal)) >= 0 {
			c.markAllRows()
		}
		data := stored.get(ordinal)
		cursors[ordinal] = postingCursor{data: data, isBitmap: len(data) == stored.bitmapBytes}
	}
	var ordinals []int
	for row := range c.rowCount {
		ordinals = appendOrdinals(row, ordinals[:0])
		for _, ordinal := range ordinals {
			// A row can have a word twice.
			if cursor := &cursors[ordinal]; int(cursor.nextRow) <= row && !c.advanceCursor(cursor, row) {
				c.misindexed.Add(row)
			}
		}
	}
	for ordinal := range cursors {
		c.advanceCursor(&cursors[ordinal], MaxRowCount)
	}
}

// postingCursor is the part of one term's postings from nextRow on. For a list, data shrinks with it.
type postingCursor struct {
	data     []byte
	nextRow  int32
	isBitmap bool
}

// advanceCursor reports whether the postings have row, the next one with the term. The rows that it skips lack the term.
func (c *indexChecker) advanceCursor(cursor *postingCursor, row int) bool {
	start := int(cursor.nextRow)
	cursor.nextRow = int32(row + 1)
	if cursor.isBitmap {
		for end := min(row, 8*len(cursor.data)); start < end; start++ {
			if word := storedBitset(cursor.data).getWord(start>>6) >> (start & 63); word == 0 {
				start |= 63
			} else if start += bits.TrailingZeros64(word); start < end {
				c.markExtraRow(start)
			}
		}
		return storedBitset(cursor.data).contains(row)
	}
	for len(cursor.data) >= 2 {
		listed := int(binary.LittleEndian.Uint16(cursor.data))
		if listed > row {
			break
		}
		if cursor.data = cursor.data[2:]; listed == row {
			return true
		}
		c.markExtraRow(listed)
	}
	return false
}

// markExtraRow marks every row for a posting beyond the last one, because only replacing them all removes it.
func (c *indexChecker) markExtraRow(row int) {
	if row >= c.rowCount {
		c.markAllRows()
	} else {
		c.misindexed.Add(row)
	}
}
