package rowstore

import (
	"bytes"
	"context"
	"encoding/binary"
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

// encodeSampleWeight returns the value of the sample for a row of rowBytes.
func encodeSampleWeight(rowBytes int) []byte {
	if rowBytes <= sampleBytes {
		return nil
	}
	return binary.AppendUvarint(nil, uint64(rowBytes))
}

// readSampleWeight returns the bytes that the sample at iterator stands for. A row above sampleBytes is always sampled,
// and stands for itself. A sample from an earlier release or a restored range has no size, so the mean counts for it.
func (e *estimates) readSampleWeight(iterator *pebble.Iterator) (int64, error) {
	value, err := iterator.ValueAndErr()
	if rowBytes, _ := binary.Uvarint(value); rowBytes > 0 {
		return int64(rowBytes), err
	}
	return max(sampleBytes, e.getMeanRowBytes()), err
}

// updateSample adds or removes the key of a live row. A stream write does not know the row's previous size,
// so a row that shrinks to less than a third may stay in the sample.
func (b *writeBuffers) updateSample(row *change.Row) {
	threshold, size := getSampleThreshold(row.Key), len(row.Key)+len(row.Value)
	if threshold < size {
		b.setKey(sampleSpace, row.Key, encodeSampleWeight(size))
	} else if threshold < 3*size {
		b.deleteKey(sampleSpace, row.Key)
	}
}

func (e *estimates) getMeanRowBytes() int64 { return e.writtenBytes / max(e.writtenCount, 1) }

// correctForUpdate follows the putRow of an update. Its row was counted before, so the mean moves by the row's growth
// alone. Otherwise one wide row that is updated often would raise the mean to its own size.
func (e *estimates) correctForUpdate(previousBytes, rowBytes int) {
	writtenCount, earlierBytes := float64(e.writtenCount), float64(e.writtenBytes-int64(rowBytes))
	if writtenCount > 1 && e.rowCount > 0 {
		mean := earlierBytes/(writtenCount-1) + float64(rowBytes-previousBytes)/float64(e.rowCount)
		e.writtenBytes = int64(math.Round(max(mean, 1) * writtenCount))
	}
}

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
	current, sampledBytes := t.view.Load(), int64(0)
	err := visitSpan(t.engine.live, getLiveSpan(sampleSpace, t.id), func(iterator *pebble.Iterator) (bool, error) {
		weight, err := current.readSampleWeight(iterator)
		addKey(iterator.Key()[livePrefixBytes:], weight)
		sampledBytes += weight
		return true, err
	})
	if err != nil || targetBytes >= minSamplesPerRange*sampleBytes || sampledBytes > maxMeasuredBytes {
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
