package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/table/query"
)

// FindMisindexedRows compares everything that queries read with the rows, and returns the rows that some query would
// wrongly find or miss. A checksum cannot do that: it also passes for a segment that was built wrong.
// It returns an error if a row cannot be found by its key, so that not even a newer version would replace it.
// The segment must be from Parse or Load.
func (s *Segment) FindMisindexedRows() (Bitset, error) {
	c := indexChecker{reader: &Reader{segment: s}, rowCount: s.GetRowCount(), misindexed: NewBitset(s.GetRowCount())}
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
			c.checkSlices(stored)
		}
		if stored.parts&hasWords != 0 {
			c.checkWords(stored)
		}
	}
	if s.groups.exists() {
		c.checkGroups(s)
	}
	if c.misindexed.Count() == 0 {
		return nil, nil
	}
	return c.misindexed, nil
}

// indexChecker derives the expected postings from the cells. It shares no code with Builder, whose output it checks.
type indexChecker struct {
	reader     *Reader
	rowCount   int
	misindexed Bitset
	rows       []uint16
}

func (c *indexChecker) markAllRows() {
	for row := range c.rowCount {
		c.misindexed.Add(row)
	}
}

// checkKeys also checks the key columns, which are not part of a row's value.
func (c *indexChecker) checkKeys(s *Segment) (err error) {
	var cells [][]byte
	r, buffer := c.reader, make([]byte, numericCellBytes)
	for row := range c.rowCount {
		key := r.GetKey(row)
		cells, err = s.layout.table.DecodeCells(cells, key, nil)
		found, isFound := r.FindRow(key, HashKey(key), nil)
		if err != nil || !isFound || found != row ||
			row == 0 && !bytes.Equal(key, s.firstKey) || row == c.rowCount-1 && !bytes.Equal(key, s.lastKey) {
			return fmt.Errorf("row %d of the segment cannot be found by its key %x: run `tablesplit rebuild search`", row, key)
		}
		for _, index := range s.layout.table.KeyColumns() {
			if s.layout.parts[index] != 0 && !bytes.Equal(s.columns[index].getCell(r, row, buffer), cells[index]) {
				c.misindexed.Add(row)
			}
		}
	}
	return nil
}

func (c *indexChecker) checkZones(stored *column) {
	zones, nulls := stored.loadZones(c.reader), stored.loadNulls(c.reader)
	codes := stored.codes.load(c.reader, 0, c.rowCount)
	for zone := range countZones(c.rowCount) {
		bounds := zones.get(zone).intersect(stored.bounds)
		for row := zone * zoneRows; row < min((zone+1)*zoneRows, c.rowCount); row++ {
			if code := codes.get(row); (code < bounds.low || code > bounds.high) && !nulls.contains(row) {
				c.misindexed.Add(row)
			}
		}
	}
}

func (c *indexChecker) checkSlices(stored *column) {
	codes, nulls := stored.codes.load(c.reader, 0, c.rowCount), stored.loadNulls(c.reader)
	data, size := stored.slices.readAll(c.reader), computeBitmapSize(c.rowCount)
	for slice := range len(data) / size {
		bitmap := data[slice*size:]
		for row := range c.rowCount {
			if (bitmap[row>>3]>>(row&7)^byte(codes.get(row)>>slice))&1 != 0 && !nulls.contains(row) {
				c.misindexed.Add(row)
			}
		}
	}
}

// checkDictionary checks that a search finds each term.
func (c *indexChecker) checkDictionary(terms *dictionary) {
	r := c.reader
	isValid := terms.samples.count == 0 || terms.samples.count == countSamples(terms.count)
	for ordinal := 1; ordinal < terms.count && isValid; ordinal++ {
		isValid = bytes.Compare(terms.get(r, ordinal-1), terms.get(r, ordinal)) < 0
	}
	for i := 0; i < terms.samples.count && isValid; i++ {
		isValid = bytes.Equal(terms.samples.get(r, i), terms.get(r, (i+1)*sampleInterval))
	}
	if !isValid {
		c.markAllRows()
	}
}

// listRows returns the rows of one term, which are valid until the next call. It marks those that are out of order,
// and all rows for a posting beyond the last one, because only replacing them all removes it.
func (c *indexChecker) listRows(stored postingList) []uint16 {
	c.rows = stored.appendRows(c.rows[:0])
	for i, row := range c.rows {
		if int(row) >= c.rowCount {
			c.markAllRows()
			return nil
		} else if i > 0 && row <= c.rows[i-1] {
			c.misindexed.Add(int(row))
			c.misindexed.Add(int(c.rows[i-1]))
		}
	}
	return c.rows
}

func (c *indexChecker) checkTerms(stored *column) {
	r := c.reader
	c.checkDictionary(&stored.terms)
	codes, nulls, listed := stored.codes.load(r, 0, c.rowCount), stored.loadNulls(r), NewBitset(c.rowCount)
	for ordinal := range stored.terms.count {
		for _, number := range c.listRows(stored.termPostings.get(r, ordinal)) {
			row := int(number)
			if listed.Add(row); codes.get(row) != uint64(ordinal) || nulls.contains(row) {
				c.misindexed.Add(row)
			} else if stored.parts&hasCells != 0 &&
				!bytes.Equal(stored.terms.get(r, ordinal), query.NewTerm(stored.columnType, stored.cells.get(r, row))) {
				c.misindexed.Add(row)
			}
		}
	}
	for row := listed.FindAbsent(0); row < c.rowCount; row = listed.FindAbsent(row + 1) {
		if !nulls.contains(row) {
			c.misindexed.Add(row)
		}
	}
}

// checkWords compares two sets for each row by the sums of their hashes: its words, and those whose postings have it.
func (c *indexChecker) checkWords(stored *column) {
	r, sums := c.reader, make([]uint64, c.rowCount)
	c.checkDictionary(&stored.words)
	for ordinal := range stored.words.count {
		hash := xxh3.Hash(stored.words.get(r, ordinal))
		for _, row := range c.listRows(stored.wordPostings.get(r, ordinal)) {
			sums[row] += hash
		}
	}
	var tokenizer query.Tokenizer
	var hashes []uint64
	for row, expected := range sums {
		tokenizer.Reset(stored.getCell(r, row, nil))
		hashes = hashes[:0]
		for word := tokenizer.NextWord(); word != nil; word = tokenizer.NextWord() {
			hashes = append(hashes, xxh3.Hash(word))
		}
		if sumDistinct(hashes) != expected {
			c.misindexed.Add(row)
		}
	}
}

// sumDistinct may reorder hashes.
func sumDistinct(hashes []uint64) (sum uint64) {
	var seen, repeated uint64
	for _, hash := range hashes {
		repeated, seen = repeated|seen&(1<<(hash&63)), seen|1<<(hash&63)
	}
	if repeated != 0 {
		slices.Sort(hashes)
		hashes = slices.Compact(hashes)
	}
	for _, hash := range hashes {
		sum += hash
	}
	return sum
}

// checkGroups compares the groups with the shard key's postings, and their sketches with the codes.
func (c *indexChecker) checkGroups(s *Segment) {
	r := c.reader
	records, isValid := c.collectRecords(s)
	if !isValid {
		c.markAllRows()
		return
	}
	for index, offset := range s.layout.sketchOffsets {
		if offset == 0 {
			continue
		}
		stored := &s.columns[index]
		codes, nulls, scale := stored.codes.load(r, 0, c.rowCount), stored.loadNulls(r), newSketchScale(stored.bounds)
		for start := 0; start < len(records); start += s.layout.recordBytes {
			row, expected := int(binary.LittleEndian.Uint16(records[start:])), byte(nullSketch)
			if row >= c.rowCount {
				return // checkTerms has marked all rows for the same posting.
			} else if !nulls.contains(row) {
				expected = scale.computeSketch(codes.get(row))
			}
			if records[start+offset] != expected {
				c.misindexed.Add(row)
			}
		}
	}
}

// collectRecords returns the records of all groups, and whether a lookup finds exactly the rows of each term.
func (c *indexChecker) collectRecords(s *Segment) ([]byte, bool) {
	r, stored, recordBytes := c.reader, &s.columns[s.layout.table.ShardKeyColumn()], s.layout.recordBytes
	collected, ordinal := make([]byte, 0, c.rowCount*recordBytes), 0
	for span := range s.groups.firstTerms.count {
		data := s.groups.readSpan(r, span)
		firstTerm, _, _ := cutGroup(data, recordBytes)
		if len(data) == 0 || !bytes.Equal(firstTerm, s.groups.firstTerms.get(r, span)) {
			return nil, false
		}
		for ; len(data) > 0; ordinal++ {
			term, records, rest := cutGroup(data, recordBytes)
			if data = rest; ordinal == stored.terms.count || !bytes.Equal(term, stored.terms.get(r, ordinal)) {
				return nil, false
			}
			rows, count := stored.termPostings.get(r, ordinal), len(records)/recordBytes
			if count > 0 && (rows.isBitmap || len(rows.data) != rowNumberBytes*count) {
				return nil, false
			}
			for i := range count {
				if [rowNumberBytes]byte(records[i*recordBytes:]) != [rowNumberBytes]byte(rows.data[i*rowNumberBytes:]) {
					return nil, false
				}
			}
			collected = append(collected, records...)
		}
	}
	return collected, ordinal == stored.terms.count
}
