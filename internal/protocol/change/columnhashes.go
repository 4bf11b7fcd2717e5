package change

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

const columnHashBytes = 4

// ColumnHashes has one hash for each column of a row. With them, two versions of a row can be compared in the columns
// that no write between them has changed.
type ColumnHashes string

// ColumnHasher is a Store whose replicas return ColumnHashes.
type ColumnHasher interface {
	// HashRowColumns returns what a replica that holds the live row would return.
	HashRowColumns(row *Row) ColumnHashes
}

// HashColumns returns the hashes of a row's cells, of which a nil one is NULL.
func HashColumns(cells [][]byte) ColumnHashes {
	hashes := make([]byte, len(cells)*columnHashBytes)
	for index, cell := range cells {
		if cell != nil {
			binary.LittleEndian.PutUint32(hashes[index*columnHashBytes:], uint32(xxh3.Hash(cell)))
		}
	}
	return ColumnHashes(hashes)
}

// ListUnexplainedColumns returns the columns that are equal in before and after, and differ from both in h.
func (h ColumnHashes) ListUnexplainedColumns(before, after ColumnHashes) (columns []int) {
	for index := range min(len(h), len(before), len(after)) / columnHashBytes {
		start, end := index*columnHashBytes, (index+1)*columnHashBytes
		if before[start:end] == after[start:end] && h[start:end] != after[start:end] {
			columns = append(columns, index)
		}
	}
	return columns
}
