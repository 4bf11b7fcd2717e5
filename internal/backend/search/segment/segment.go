// Package segment builds, reads and searches the immutable units of the search index.
//
// A segment holds up to 65,536 rows and tombstones in key order, so a row number has 16 bits and a set of rows is at
// most 8 KiB. Its contents are:
//
//	schema fingerprint (8) | row count | cell bytes | keys | key table |
//	shards | epochs | positions | tombstones | columns
//
// FormatV2 adds the outer keys, the groups, bit slices and samples of dictionaries. format.go has the framing.
package segment

import (
	"github.com/tablesplit/tablesplit/internal/backend/search/block"
)

// MaxRowCount is the most rows that a segment holds.
const MaxRowCount = 1 << 16

// Segment is the metadata of a segment, and is safe for concurrent use. A Reader reads its rows.
type Segment struct {
	firstKey, lastKey []byte
	keyTable          section
	// source is unused if every section is resident.
	source                    block.Source
	layout                    *Layout
	columns                   []column // by column
	tombstones                Bitset
	keys                      storedStrings
	groups                    storedGroups
	shards, epochs, positions packedIntegers
	cellBytes                 int
	encoding                  encoding
}

// GetRowCount returns the number of rows and tombstones.
func (s *Segment) GetRowCount() int { return s.keys.count }

// GetByteCount returns the encoded size.
func (s *Segment) GetByteCount() int { return s.encoding.size }

// GetChecksum returns a hash that depends on all bytes of the segment.
func (s *Segment) GetChecksum() uint64 { return s.encoding.checksum }

// GetCellBytes returns what the rows count toward MaxCellBytes.
func (s *Segment) GetCellBytes() int { return s.cellBytes }

// GetFirstKey returns the lowest key.
func (s *Segment) GetFirstKey() []byte { return s.firstKey }

// GetLastKey returns the highest key.
func (s *Segment) GetLastKey() []byte { return s.lastKey }

// GetTombstones returns the rows that are tombstones. The caller must not modify the set.
func (s *Segment) GetTombstones() Bitset { return s.tombstones }

// EvictBlocks removes the segment from the cache.
func (s *Segment) EvictBlocks() { s.source.EvictBlocks() }
