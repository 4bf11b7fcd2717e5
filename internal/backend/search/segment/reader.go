package segment

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/tablesplit/tablesplit/internal/backend/search/block"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// preloadBytes is about the size of the rows that one call of Preload reads.
const preloadBytes = 512 << 10

// Reader reads one segment at a time, for one goroutine. The zero value is ready for use.
// Its results are valid until the next Select or Preload. A method that cannot read panics with a block.ReadError.
type Reader struct {
	segment *Segment
	blocks  block.Reader
	// preloaded is the Reader's own copy of a segment, whose sections have windows.
	preloaded *Segment
	// termsMark is the end of the preloaded dictionaries, which all windows of a segment use.
	termsMark int

	layout        *Layout
	cells         [][]byte
	buffer, value []byte
}

var readerPool = sync.Pool{New: func() any { return &Reader{} }}

// AcquireReader returns a Reader that uses the cache.
func AcquireReader() *Reader {
	r := readerPool.Get().(*Reader)
	r.blocks.BypassesCache, r.blocks.DiskUsage = false, block.DiskUsage{}
	return r
}

// AcquireBulkReader returns a Reader that reads from the files, and leaves the cache as it is.
func AcquireBulkReader() *Reader {
	r := readerPool.Get().(*Reader)
	r.blocks.BypassesCache = true
	return r
}

// Release ends the use of an acquired Reader and of its results.
func (r *Reader) Release() {
	r.Select(nil)
	readerPool.Put(r)
}

// TakeDiskUsage returns the reads that have waited for the disk since the last call, or since AcquireReader.
func (r *Reader) TakeDiskUsage() (usage block.DiskUsage) {
	usage, r.blocks.DiskUsage = r.blocks.DiskUsage, block.DiskUsage{}
	return usage
}

// Select makes s the segment to read.
func (r *Reader) Select(s *Segment) {
	r.segment = s
	r.blocks.Reset()
}

func (r *Reader) readSection(s *section, start, size int) []byte {
	if start < 0 || size < 0 || start+size > int(s.size) {
		panic(fmt.Sprintf("%d bytes at offset %d are outside a section of %d bytes", size, start, s.size))
	}
	return r.blocks.ReadBytes(&r.segment.source, int(s.offset)+start, size)
}

// Preload makes one read per array for the first of the rows from start up to end, and returns where those rows end.
func (r *Reader) Preload(start, end int) int {
	if r.preloaded == nil {
		r.preloaded = &Segment{}
	}
	s := r.preloaded
	if r.segment != s {
		columns := append(s.columns[:0], r.segment.columns...)
		*s = *r.segment
		s.columns, r.segment = columns, s
		for _, index := range s.layout.indexed {
			s.columns[index].preloadTerms(r, end-start)
		}
		r.termsMark = r.blocks.GetMark()
	}
	r.blocks.Rewind(r.termsMark)
	end = min(end, start+1+preloadBytes/(1+s.cellBytes/s.GetRowCount()))
	s.keys.preload(r, start, end)
	for _, integers := range []*packedIntegers{&s.shards, &s.epochs, &s.positions} {
		integers.preload(r, start, end)
	}
	for _, index := range s.layout.indexed {
		s.columns[index].preloadRows(r, start, end)
	}
	return end
}

// GetKey returns the key of row.
func (r *Reader) GetKey(row int) []byte { return r.segment.keys.get(r, row) }

// SearchKey returns the first row whose key is not below key, and whether it equals key.
func (r *Reader) SearchKey(key []byte) (int, bool) {
	switch s := r.segment; {
	case bytes.Compare(key, s.firstKey) < 0:
		return 0, false
	case bytes.Compare(key, s.lastKey) > 0:
		return s.GetRowCount(), false
	default:
		return s.keys.search(r, key, 0, s.GetRowCount())
	}
}

// GetShard returns the shard of row.
func (r *Reader) GetShard(row int) int { return int(r.segment.shards.get(r, row)) }

// GetVersion returns the version of row.
func (r *Reader) GetVersion(row int) change.Version {
	return change.Version{Epoch: uint32(r.segment.epochs.get(r, row)), Position: r.segment.positions.get(r, row)}
}

// GetHeader returns everything of row but its value.
func (r *Reader) GetHeader(row int) change.Row {
	return change.Row{
		Shard: r.GetShard(row), Key: r.GetKey(row), Deleted: r.segment.tombstones.Contains(row), Version: r.GetVersion(row),
	}
}

// ReadCells reconstructs the cells of row from the columns that queries read, with nil for those not indexed.
// The result is valid until the next call.
func (r *Reader) ReadCells(row int) [][]byte {
	s := r.segment
	if r.layout != s.layout {
		r.layout = s.layout
		r.cells, r.buffer = make([][]byte, len(s.columns)), make([]byte, len(s.columns)*numericCellBytes)
	}
	for _, index := range s.layout.indexed {
		r.cells[index] = s.columns[index].getCell(r, row, r.buffer[index*numericCellBytes:])
	}
	return r.cells
}

// ReadValue returns the search projection of row, which is valid until the next call.
func (r *Reader) ReadValue(row int) []byte {
	r.value = r.segment.layout.table.AppendProjectedCells(r.value[:0], r.ReadCells(row))
	return r.value
}
