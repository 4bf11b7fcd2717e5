package workload

import (
	"bytes"
	"math"
	"sort"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func newTestCodec(spec Spec) *rowCodec {
	return newRowCodec(&spec, NewKeySpace(&spec), schema.Default())
}

func requireNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > tolerance {
		t.Errorf("%s is %.4f: expected %.4f within %.4f", name, actual, expected, tolerance)
	}
}

func TestRowsAreIdentifiedAfterAPatch(t *testing.T) {
	for _, distribution := range []string{SequentialKeys, SparseKeys, RandomKeys} {
		spec := NewDefaultSpec()
		spec.KeyDistribution = distribution
		codec, source := newTestCodec(spec), newRandom(1, 2, 3)
		for range 2000 {
			key, expected := uint32(source.nextBelow(spec.Rows)), history.Value{Base: uint32(source.nextBelow(3)), Last: uint32(source.next())}
			row := client.EncodedRow{Key: bytes.Clone(codec.encodeKey(key))}
			base := bytes.Clone(codec.encodeValue(key, history.Value{Base: expected.Base, Last: expected.Base}))
			var err error
			if row.Value, err = codec.schema.ApplyPatch(nil, base, codec.encodePatch(key, expected.Last)); err != nil || codec.schema.Validate(row.Key, row.Value) != nil {
				t.Fatalf("key %d has an invalid row: %v", key, err)
			}
			projection := client.EncodedRow{Key: row.Key, Value: codec.schema.AppendProjection(nil, row.Value)}
			for from, stored := range map[history.Copy]*client.EncodedRow{history.Total: &row, history.SearchIndex: &projection} {
				if actualKey, actual, err := codec.identifyRow(stored, from); err != nil || actualKey != key || actual != expected {
					t.Fatalf("%s key %d with %+v is identified as key %d with %+v: %v", distribution, key, expected, actualKey, actual, err)
				}
			}
			row.Value[source.nextBelow(len(row.Value))] ^= 0x10
			if _, actual, err := codec.identifyRow(&row, history.Total); err == nil && actual == expected {
				t.Fatalf("a flipped bit in key %d is not detected", key)
			}
		}
	}
}

func TestRowsHaveTheRequestedSizeAndCompressibility(t *testing.T) {
	const rowCount = 20_000
	for _, compressibility := range []float64{0, 0.25, NewDefaultSpec().Compressibility, 0.9} {
		spec := NewDefaultSpec()
		spec.Compressibility = compressibility
		codec := newTestCodec(spec)
		var details []byte
		byteCount := 0
		for key := range uint32(rowCount) {
			byteCount += len(codec.encodeKey(key)) + len(codec.encodeValue(key, history.Value{}))
			details = append(details, codec.cells[detailsColumn]...)
		}
		requireNear(t, "the mean row size", float64(byteCount)/rowCount, 750, 15)
		removedShare := 1 - float64(len(snappy.Encode(nil, details)))/float64(len(details))
		// Each repetition costs a few bytes, and a row starts with a random run.
		requireNear(t, "the share of details that compression removes", removedShare, max(compressibility-0.07, 0), 0.02)
	}
}

func TestAccountsAreTheQuantilesOfTheirDistribution(t *testing.T) {
	for _, accounts := range []Accounts{{Count: 1}, {Count: 7}, {Count: 1 << 15}, {Count: 100_000, Zipf: 1.1}} {
		keys := NewKeySpace(&Spec{Seed: 1, Accounts: accounts})
		for key := range uint32(100_000) {
			source := newRandom(1, uint64(key), accountStream)
			source.next()
			expected := 1 + sort.SearchFloat64s(keys.accountCDF, source.nextFloat()*keys.accountCDF[accounts.Count-1])
			if actual := keys.GetAccountID(key); actual != int64(expected) {
				t.Fatalf("key %d has account %d of %+v: expected %d", key, actual, accounts, expected)
			}
		}
	}
}

func TestSelectionFollowsTheWorkload(t *testing.T) {
	const writeCount = 100_000
	spec := NewDefaultSpec()
	spec.Accounts = Accounts{Count: 1000, HotShare: 0.5}
	selection, keys := newKeySelection(&spec, Partition{Count: 1}), NewKeySpace(&spec)
	counts := map[history.Kind]float64{}
	var hotAccountCount, recentCount float64
	for sequence := range uint64(writeCount) {
		var write history.Operation
		selection.planWrite(new(newRandom(1, sequence, writeStream)), &write)
		counts[write.Kind]++
		if keys.GetAccountID(write.Key) == 1 {
			hotAccountCount++
		}
		if count := selection.keyCount.Load(); write.Kind != history.Insert && write.Key >= count-count/recentDivisor {
			recentCount++
		}
	}
	requireNear(t, "the insert share", counts[history.Insert]/writeCount, 0.20, 0.01)
	requireNear(t, "the delete share", counts[history.Delete]/writeCount, 0.05, 0.01)
	requireNear(t, "the hot account's share", hotAccountCount/writeCount, 0.5, 0.01)
	requireNear(t, "the recent rows' share", recentCount/(writeCount-counts[history.Insert]), 0.81, 0.01)
}

func TestBurstsRaiseTheRateAtTheEndOfEachPeriod(t *testing.T) {
	burst := Burst{Factor: 4, Every: 10 * time.Second, Length: 2 * time.Second}
	for count, expected := range map[float64]float64{0: 0, 800: 8, 1200: 9, 1600: 10, 1700: 11, 3200: 20} {
		requireNear(t, "the send time", burst.computeSendTime(count, 100).Seconds(), expected, 1e-6)
	}
}

func TestDurationIsRoundedUpToWholeBurstPeriods(t *testing.T) {
	for every, expected := range map[time.Duration]time.Duration{0: 5, 2: 6, 5: 5, 30: 30} {
		burst := Burst{Factor: 3, Every: every * time.Second, Length: every * time.Second / 5}
		if actual := burst.RoundUpToPeriods(5 * time.Second); actual != expected*time.Second {
			t.Errorf("5s with %+v becomes %v: expected %v", burst, actual, expected*time.Second)
		}
	}
}
