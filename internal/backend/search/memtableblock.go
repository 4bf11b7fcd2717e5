package search

import (
	"math/bits"
	"slices"

	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const (
	maxBlockRows, minBlocksPerMemtable = 1024, 16
	// maxBlockCellBytes is above a memtable's size. Only a wide default of an added column makes the cells exceed it.
	maxBlockCellBytes = 2 * segment.MaxCellBytes
	// maxBlocksPerQuery bounds what one query spends on building blocks for later ones.
	maxBlocksPerQuery = 2
)

// memtableBlock is an in-memory segment of the rows that were current among some consecutive rows of a memtable.
// Queries build blocks and search them instead of scanning those rows, so a replica without queries has none.
type memtableBlock struct {
	segment *segment.Segment
	// segmentRows has the segment's row for each of the consecutive rows that is in included.
	segmentRows []uint16
	included    segment.Bitset
}

// memtableSearch adds the memtables of a view to a searcher.
type memtableSearch struct {
	engine     *Engine
	layout     *segment.Layout
	searcher   *segment.Searcher
	isSelected *[change.MaxShardCount]bool
	builtCount int
	excluded   [maxBlockRows / 64]uint64
}

// addMemtable goes from the newest rows to the oldest. A search for the latest rows then finds its hits at once.
func (s *memtableSearch) addMemtable(p partView) error {
	table := p.part.memtable
	for end := len(p.rows); end > 0; {
		number := (end - 1) / table.blockRows
		start, block := number*table.blockRows, table.blocks[number].Load()
		if end-start == table.blockRows && block == nil && s.builtCount < maxBlocksPerQuery && table.blockMutex.TryLock() {
			var err error
			block, err = s.engine.buildBlock(s.layout, p, start, end)
			table.blocks[number].Store(block)
			table.blockMutex.Unlock()
			if s.builtCount++; err != nil {
				return err
			}
		}
		if block == nil || end-start < table.blockRows || !s.addBlock(p, block, start) {
			if err := s.addRows(p, start, end); err != nil {
				return err
			}
		}
		end = start
	}
	return nil
}

func (s *memtableSearch) addRows(p partView, start, end int) error {
	for number := end - 1; number >= start; number-- {
		if row := &p.rows[number]; !p.masked.rows.Contains(number) && !row.Deleted && s.isSelected[row.Shard] {
			if err := s.searcher.AddRow(row); err != nil {
				return err
			}
		}
	}
	return nil
}

// addBlock searches block, and returns false instead if it lacks one of p's current rows because it comes from a later view.
func (s *memtableSearch) addBlock(p partView, block *memtableBlock, start int) bool {
	excluded := segment.Bitset(s.excluded[:])
	clear(excluded)
	for i, included := range block.included {
		rowCount := min(64, len(block.segmentRows)-64*i)
		current := ^p.masked.rows.GetWordAt(start+64*i) & (1<<rowCount - 1)
		if current&^included != 0 {
			return false
		}
		for masked := included &^ current; masked != 0; masked &= masked - 1 {
			excluded.Add(int(block.segmentRows[64*i+bits.TrailingZeros64(masked)]))
		}
	}
	if block.segment != nil {
		s.searcher.AddSegment(block.segment, excluded[:(block.segment.GetRowCount()+63)/64])
	}
	return true
}

// buildBlock returns a block of p's current rows from start up to end. It has no segment if there are none.
func (e *Engine) buildBlock(layout *segment.Layout, p partView, start, end int) (*memtableBlock, error) {
	builder := layout.ReuseBuilder(e.blockBuilders.Get().(*segment.Builder))
	defer e.blockBuilders.Put(builder)
	defer builder.Reset()
	block := &memtableBlock{segmentRows: make([]uint16, end-start), included: segment.NewBitset(end - start)}
	for row, sorted := range p.sortRows(start, end, change.KeyRange{}) {
		if err := builder.Add(&p.rows[sorted.row]); err != nil {
			return nil, err
		}
		if builder.GetCellBytes() > maxBlockCellBytes {
			// The rows are searched one by one instead, because the block includes none of them.
			clear(block.included)
			return block, nil
		}
		block.segmentRows[sorted.row-start] = uint16(row)
		block.included.Add(sorted.row - start)
	}
	if builder.GetRowCount() == 0 {
		return block, nil
	}
	// What FormatV2 adds only saves reads from a file.
	segments, err := layout.Parse(builder.Finish(make([]byte, 0, builder.GetCellBytes()), segment.FormatV1))
	if err != nil {
		return nil, err
	}
	block.segment = segments[0]
	return block, nil
}

func (e *Engine) searchMemtables(searcher *segment.Searcher, whole *view, shards []int) error {
	search := memtableSearch{engine: e, layout: whole.layout, searcher: searcher, isSelected: newShardSet(shards)}
	for _, p := range slices.Backward(whole.memtables) {
		if err := search.addMemtable(p); err != nil {
			return err
		}
	}
	return nil
}
