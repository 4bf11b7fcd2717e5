package segment

import (
	"encoding/binary"
	"slices"
)

// maxGroupCount is the most shard key values that a query looks up one by one in the groups.
const maxGroupCount = 64

// rowList is the matches among a few rows of a segment, which costs less than passes over a Bitset do.
type rowList struct {
	// records is a group's records or, with a recordBytes of rowNumberBytes, a list of postings.
	records     []byte
	recordBytes int
	// offsets has the start of each record that still matches, in ascending order.
	offsets []uint32
}

func (l *rowList) getRow(offset uint32) int {
	return int(binary.LittleEndian.Uint16(l.records[offset:]))
}

func (l *rowList) iterateRows(yield func(row int) bool) {
	for _, offset := range l.offsets {
		if !yield(l.getRow(offset)) {
			return
		}
	}
}

// getSketches returns the bytes that have the column's sketch at each of offsets, or nil if there are none.
func (l *rowList) getSketches(layout *Layout, column int) []byte {
	if offset := layout.sketchOffsets[column]; offset > 0 && offset < l.recordBytes {
		return l.records[offset:]
	}
	return nil
}

// addGroups searches the segment through its groups, and returns false instead if they cannot answer the query.
func (s *Searcher) addGroups(excluded Bitset) bool {
	r := s.reader
	if s.groupFilter == nil || !r.segment.groups.exists() {
		return false
	}
	for _, f := range s.filters {
		if f != s.groupFilter && !f.prepare(r) {
			return true
		}
	}
	s.groups = s.groups[:0]
	for _, terms := range s.groupFilter.intervals {
		if records, isFound := r.segment.groups.findRecords(r, terms.lower.Cell); isFound && len(records) == 0 {
			return false
		} else if isFound {
			s.groups = append(s.groups, records)
		}
	}
	for _, records := range s.groups {
		s.addRecords(records, s.layout.recordBytes, s.groupFilter, excluded)
	}
	return true
}

// addSparseRows searches the postings of the first filter, for which isSparse holds.
func (s *Searcher) addSparseRows(excluded Bitset) {
	first := s.filters[0]
	stored := &s.reader.segment.columns[first.column].termPostings
	for _, codes := range first.codes {
		for ordinal := codes.low; ordinal <= codes.high; ordinal++ {
			s.addRecords(stored.get(s.reader, int(ordinal)).data, rowNumberBytes, first, excluded)
		}
	}
}

// addRecords searches rows that are known to satisfy one filter. The others must be prepared.
func (s *Searcher) addRecords(records []byte, recordBytes int, satisfied *filter, excluded Bitset) {
	r, list := s.reader, &s.list
	defer r.blocks.Rewind(r.blocks.GetMark())
	list.records, list.recordBytes, list.offsets = records, recordBytes, resize(list.offsets, len(records)/recordBytes)
	for i := range list.offsets {
		list.offsets[i] = uint32(i * recordBytes)
	}
	// The steps that need no read come first.
	for _, f := range s.filters {
		if f != satisfied {
			f.applySketches(r, list)
		}
	}
	if tombstones := r.segment.tombstones; len(excluded) > 0 || len(tombstones) > 0 {
		list.offsets = slices.DeleteFunc(list.offsets, func(offset uint32) bool {
			row := list.getRow(offset)
			return excluded.Contains(row) || tombstones.Contains(row)
		})
	}
	for _, f := range s.filters {
		if f != satisfied && len(list.offsets) > 0 {
			f.applyToUndecided(r, list)
		}
	}
	if len(list.offsets) == 0 {
		return
	}
	s.total += int64(len(list.offsets))
	for i, column := range s.query.Facets {
		s.countListedFacet(&s.counters[i], column)
	}
	s.collectHits(list)
}

// verdict is what a sketch says about a filter. Its lowest bit is set if the row can match.
type verdict uint8

const (
	verdictFails     verdict = 0
	verdictMatches   verdict = 1
	verdictUndecided verdict = 3
)

// computeVerdicts sets f.verdicts for the prepared filter on c.
func (f *filter) computeVerdicts(c *column) {
	clear(f.verdicts[:])
	if f.matchesNull {
		f.verdicts[nullSketch] = verdictMatches
	}
	scale := newSketchScale(c.bounds)
	for _, codes := range f.codes {
		low, high := scale.computeSketch(codes.low), scale.computeSketch(codes.high)
		for sketch := low; sketch <= high; sketch++ {
			f.verdicts[sketch] = verdictMatches
		}
		if codes.low > c.bounds.low && scale.computeSketch(codes.low-1) == low {
			f.verdicts[low] = verdictUndecided
		}
		if codes.high < c.bounds.high && scale.computeSketch(codes.high+1) == high {
			f.verdicts[high] = verdictUndecided
		}
	}
}

// applySketches removes the rows of list whose sketch fails the prepared filter.
func (f *filter) applySketches(r *Reader, list *rowList) {
	sketches := list.getSketches(r.segment.layout, f.column)
	if sketches == nil || f.words != nil {
		return
	}
	f.computeVerdicts(&r.segment.columns[f.column])
	offsets, count := list.offsets, 0
	for _, offset := range offsets {
		offsets[count] = offset
		count += int(f.verdicts[sketches[offset]] & verdictMatches)
	}
	list.offsets = offsets[:count]
}

// applyToUndecided removes the rows of list that fail the prepared filter, although they have passed applySketches.
func (f *filter) applyToUndecided(r *Reader, list *rowList) {
	c := &r.segment.columns[f.column]
	if f.words != nil {
		for _, word := range f.codes {
			rows := c.wordPostings.get(r, int(word.low))
			list.offsets = slices.DeleteFunc(list.offsets, func(offset uint32) bool {
				return !rows.contains(list.getRow(offset))
			})
		}
		return
	}
	sketches := list.getSketches(r.segment.layout, f.column)
	list.offsets = slices.DeleteFunc(list.offsets, func(offset uint32) bool {
		if sketches != nil && f.verdicts[sketches[offset]] == verdictMatches {
			return false
		}
		row := list.getRow(offset)
		if c.isNull(r, row) {
			return !f.matchesNull
		}
		code := c.codes.get(r, row)
		return !slices.ContainsFunc(f.codes, func(codes codeRange) bool { return codes.low <= code && code <= codes.high })
	})
}
