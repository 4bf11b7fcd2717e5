package rowstore

import (
	"bytes"
	"context"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/admission"
)

// The table keeps a sample of its keys, each chosen with a probability proportional to its row's size. The sample
// gives even ranges for any key distribution, wherever the rows are stored, and costs a write for about 1% of the rows.
const (
	// sampleBytes is the bytes of rows that one sampled key stands for.
	sampleBytes = 64 << 10
	// minSamplesPerRange is the fewest samples that make a range even enough. Smaller ranges are measured by a scan.
	minSamplesPerRange = 32
	// maxMeasuredBytes is the largest table for which that scan is made.
	maxMeasuredBytes = 256 << 20
)

// getSampleThreshold returns the row size above which key is in the sample.
func getSampleThreshold(key []byte) int { return int(xxh3.HashSeed(key, sampleBytes) % sampleBytes) }

func isSampled(row *change.Row) bool {
	return getSampleThreshold(row.Key) < len(row.Key)+len(row.Value)
}

// updateSample adds or removes the key of a live row. A stream write does not know the row's previous size,
// so a row that shrinks to less than a third may stay in the sample.
func (b *writeBuffers) updateSample(row *change.Row) {
	threshold, size := getSampleThreshold(row.Key), len(row.Key)+len(row.Value)
	if threshold < size {
		b.setKey(sampleSpace, row.Key, nil)
	} else if threshold < 3*size {
		b.deleteKey(sampleSpace, row.Key)
	}
}

func (e *estimates) getMeanRowBytes() int64 { return e.writtenBytes / max(e.writtenCount, 1) }

// splitRanges returns consecutive ranges that cover every key, each with about targetBytes of rows.
func (t *table) splitRanges(targetBytes int64) (rangeList, error) {
	t.commitApplied()
	ranges := rangeList{{}}
	var byteCount int64
	addKey := func(key []byte, size int64) {
		if byteCount >= targetBytes {
			boundary := bytes.Clone(key)
			ranges[len(ranges)-1].End = boundary
			ranges, byteCount = append(ranges, change.KeyRange{Start: boundary}), 0
		}
		byteCount += size
	}
	// A row above sampleBytes is always sampled, and stands for itself.
	weight, sampleCount := max(sampleBytes, t.view.Load().getMeanRowBytes()), int64(0)
	err := visitSpan(t.engine.live, getLiveSpan(sampleSpace, t.id), func(iterator *pebble.Iterator) (bool, error) {
		addKey(iterator.Key()[livePrefixBytes:], weight)
		sampleCount++
		return true, nil
	})
	if err != nil || targetBytes >= minSamplesPerRange*sampleBytes || sampleCount*weight > maxMeasuredBytes {
		return ranges, t.engine.fail(err)
	}
	layers, err := t.openLayerSnapshot()
	if err != nil {
		return nil, err
	}
	defer closeQuietly(layers)
	ranges, byteCount = rangeList{{}}, 0
	work := admission.NewWork(context.Background(), admission.Urgent)
	err = layers.visitRows(work, change.KeyRange{}, math.MaxInt, func(row *change.Row) (bool, error) {
		addKey(row.Key, int64(len(row.Key)+len(row.Value)))
		return true, nil
	})
	return ranges, err
}
