//go:build generatedrows

package rowstore

import (
	"bytes"
	"io"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// A benchmark build computes the total table's base layer instead of storing it, so that a split can be measured with
// a source that no disk at hand holds. The live layer above it is real. Such a replica cannot be rebuilt or refilled.
// See journal/full-size.md.

// RowGenerator computes rows whose keys ascend with their index. Its results are valid until the next call.
type RowGenerator interface {
	GenerateKey(index int) (key []byte, shard int)
	GenerateValue(index int) []byte
}

var (
	generatedRowCount  int
	generatedIterators sync.Pool
	// generatedVersion is below that of every write.
	generatedVersion = change.Version{Epoch: change.InitialEpoch}
)

// SetGeneratedRows gives the total table rowCount rows. Call it before Open, with the same rows at every start.
func SetGeneratedRows(rowCount int, newGenerator func() RowGenerator) {
	generatedRowCount = rowCount
	generatedIterators.New = func() any { return &generatedIterator{generator: newGenerator()} }
}

// rowIterator is the part of pebble.Iterator that reads the stored rows of a layer.
type rowIterator interface {
	io.Closer
	First() bool
	Next() bool
	SeekPrefixGE(key []byte) bool
	Key() []byte
	ValueAndErr() ([]byte, error)
	LazyValue() pebble.LazyValue
	Error() error
}

func hasGeneratedRows(group, generation uint32) bool {
	return generatedRowCount > 0 && group == routing.TotalGroup && generation == 0
}

func openBaseIterator(base pebble.Reader, group, generation uint32, options *pebble.IterOptions) (rowIterator, error) {
	if !hasGeneratedRows(group, generation) {
		return base.NewIter(options)
	}
	iterator := generatedIterators.Get().(*generatedIterator)
	iterator.lowerBound, iterator.upperBound = options.LowerBound, options.UpperBound
	return iterator, nil
}

// addGeneratedRows gives a new table the counts and the key sample of the generated rows.
// It also stores the last row, from which the write buffers learn the highest key.
func addGeneratedRows(t *table, initial *progress) error {
	const measuredRowCount = 1000
	if !hasGeneratedRows(t.id, initial.generation) {
		return nil
	}
	rows := generatedIterators.Get().(*generatedIterator)
	defer closeQuietly(rows)
	byteCount := 0
	for index := range measuredRowCount {
		key, _ := rows.generator.GenerateKey(index % generatedRowCount)
		byteCount += len(key) + len(rows.generator.GenerateValue(index%generatedRowCount))
	}
	rowCount, meanBytes := int64(generatedRowCount), byteCount/measuredRowCount
	initial.rowCount, initial.baseRowCount = rowCount, rowCount
	initial.writtenCount, initial.writtenBytes = rowCount, rowCount*int64(meanBytes)
	for index := 0; index < generatedRowCount; index += max(sampleBytes/meanBytes, 1) {
		key, _ := rows.generator.GenerateKey(index)
		if err := t.engine.live.Set(appendLiveKey(nil, sampleSpace, t.id, key), nil, pebble.NoSync); err != nil {
			return err
		}
	}
	rows.moveTo(generatedRowCount - 1)
	lastKey := appendLiveKey(nil, rowSpace, t.id, rows.key[basePrefixBytes:])
	return t.engine.live.Set(lastKey, rows.LazyValue().ValueOrHandle, pebble.NoSync)
}

// generatedIterator implements rowIterator. First needs both bounds.
type generatedIterator struct {
	generator              RowGenerator
	lowerBound, upperBound []byte
	index, endIndex, shard int
	key, stored            []byte
}

func (g *generatedIterator) moveTo(index int) {
	var key []byte
	key, g.shard = g.generator.GenerateKey(index)
	g.index, g.key = index, appendBaseKey(g.key[:0], routing.TotalGroup, 0, key)
}

// findIndex returns the index of the first row at or above baseKey.
func (g *generatedIterator) findIndex(baseKey []byte) int {
	return sort.Search(generatedRowCount, func(index int) bool {
		g.moveTo(index)
		return bytes.Compare(g.key, baseKey) >= 0
	})
}

func (g *generatedIterator) First() bool {
	g.endIndex = g.findIndex(g.upperBound)
	g.index = g.findIndex(g.lowerBound) - 1
	return g.Next()
}

func (g *generatedIterator) Next() bool {
	if g.index+1 >= g.endIndex {
		return false
	}
	g.moveTo(g.index + 1)
	return true
}

func (g *generatedIterator) SeekPrefixGE(key []byte) bool {
	g.index, g.endIndex = g.findIndex(key)-1, generatedRowCount
	return g.Next() && bytes.Equal(g.key, key)
}

func (g *generatedIterator) Key() []byte { return g.key }

func (g *generatedIterator) LazyValue() pebble.LazyValue {
	row := change.Row{Shard: g.shard, Version: generatedVersion, Value: g.generator.GenerateValue(g.index)}
	g.stored = appendStoredRow(g.stored[:0], &row)
	return pebble.LazyValue{ValueOrHandle: g.stored}
}

func (g *generatedIterator) ValueAndErr() ([]byte, error) { return g.LazyValue().ValueOrHandle, nil }

func (g *generatedIterator) Error() error { return nil }

func (g *generatedIterator) Close() error {
	generatedIterators.Put(g)
	return nil
}
