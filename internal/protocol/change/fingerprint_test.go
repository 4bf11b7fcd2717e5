package change

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

func newFingerprint(number int) Fingerprint {
	key := binary.BigEndian.AppendUint32(nil, uint32(number))
	return Fingerprint{Shard: 2, Key: key, Version: Version{1, uint64(number)}, Hash: HashRow(key, []byte("value"))}
}

// runDiffer returns the key numbers that a replica with the actual rows emits.
func runDiffer(t *testing.T, comparison *Comparison, actual []Fingerprint) (emitted []int, result ComparisonResult) {
	differ := NewDiffer(comparison, func(page []Fingerprint) error {
		for _, fingerprint := range page {
			emitted = append(emitted, int(binary.BigEndian.Uint32(fingerprint.Key)))
		}
		return nil
	})
	for _, fingerprint := range actual {
		if err := differ.Add(fingerprint); err != nil {
			t.Fatal(err)
		}
	}
	result, err := differ.Finish(nil)
	if err != nil || result.RowCount != len(actual) || differ.Includes(1) || differ.Includes(3) {
		t.Fatalf("result %+v, error %v", result, err)
	}
	return emitted, result
}

func TestDifferReturnsExactlyTheBucketThatDiffers(t *testing.T) {
	// Each bucket has the even keys of bucketWidth consecutive numbers, and ends at the last of them.
	const bucketCount, bucketWidth = 5, 8
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		comparison := &Comparison{Expected: []ShardBuckets{{Shard: 2, Buckets: make([]Bucket, bucketCount)}}, IgnoreVersions: random.IntN(2) == 0}
		var rows []Fingerprint
		for number := 2; number <= bucketCount*bucketWidth; number += 2 {
			row, bucket := newFingerprint(number), &comparison.Expected[0].Buckets[(number-1)/bucketWidth]
			rows, bucket.LastKey, bucket.Digest = append(rows, row), row.Key, AddToDigest(bucket.Digest, row.Hash, row.Version, comparison.IgnoreVersions)
		}
		index, isDifferent := random.IntN(len(rows)), true
		switch random.IntN(4) {
		case 0:
			rows = slices.Delete(rows, index, index+1)
		case 1:
			rows = slices.Insert(rows, index, newFingerprint(2*index+1))
		case 2:
			rows[index].Hash = HashRow(rows[index].Key, []byte("other"))
		case 3:
			rows[index].Version.Epoch, isDifferent = 2, !comparison.IgnoreVersions
		}
		rows = append(rows, newFingerprint(1000))
		var expectedKeys []int
		var expectedMismatches []BucketIndex
		if isDifferent {
			expectedMismatches = []BucketIndex{{2, 2 * index / bucketWidth}}
		}
		for _, row := range rows {
			if number := int(binary.BigEndian.Uint32(row.Key)); number == 1000 || isDifferent && (number-1)/bucketWidth == expectedMismatches[0].Index {
				expectedKeys = append(expectedKeys, number)
			}
		}
		if emitted, result := runDiffer(t, comparison, rows); !slices.Equal(emitted, expectedKeys) || !slices.Equal(result.Mismatches, expectedMismatches) {
			t.Fatalf("seed %d: got keys %v and mismatches %v, expected %v and %v", seed, emitted, result.Mismatches, expectedKeys, expectedMismatches)
		}
	}
}

func TestDifferStreamsABucketWithManyExtraRows(t *testing.T) {
	var rows []Fingerprint
	for number := range 3 * fingerprintPageLength {
		rows = append(rows, newFingerprint(number))
	}
	comparison := &Comparison{Expected: []ShardBuckets{{Shard: 2, Buckets: []Bucket{{LastKey: rows[len(rows)-1].Key}}}}}
	if emitted, result := runDiffer(t, comparison, rows); len(emitted) != len(rows) || !slices.IsSorted(emitted) || len(result.Mismatches) != 1 {
		t.Fatalf("got %d of %d keys and mismatches %v", len(emitted), len(rows), result.Mismatches)
	}
}
