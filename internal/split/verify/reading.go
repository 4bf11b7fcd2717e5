package verify

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// A task that receives more fingerprints than these limits splits its range. They are variables for the tests.
var (
	maxOwnerFingerprints = 4 * MaxRangeRowCount
	// Where rows are hot, every bucket differs on each of the eight other replicas.
	maxReplicaFingerprints = 10 * MaxRangeRowCount
)

// bucketRowCount is the rows per digest. With 1% of the rows changed, 15% of the fingerprints are returned.
const bucketRowCount = 16

// reading is the fingerprints that one read returned, indexed by shard. A shard that was not read is nil.
type reading []*shardReading

type shardReading struct {
	snapshot change.Snapshot
	// fingerprints is in key order.
	fingerprints []change.Fingerprint
	// buckets caches listBuckets for each digestKind.
	buckets [4]struct {
		once sync.Once
		list []change.Bucket
	}
}

// digestKind says what part of a fingerprint a target can be compared by.
type digestKind struct{ isProjected, ignoreVersions bool }

func (k digestKind) getHash(expected *change.Fingerprint) uint64 {
	if k.isProjected {
		return expected.ProjectedHash
	}
	return expected.Hash
}

// matches reports whether a replica's fingerprint is the owner's. Nil means no row.
func (k digestKind) matches(expected, actual *change.Fingerprint) bool {
	if expected == nil || actual == nil {
		return expected == actual
	}
	return k.getHash(expected) == actual.Hash && (k.ignoreVersions || expected.Version == actual.Version)
}

func (r reading) countRows() (rowCount int64) {
	for _, shard := range r {
		if shard != nil {
			rowCount += int64(len(shard.fingerprints))
		}
	}
	return rowCount
}

// restrictTo returns the fingerprints in keyRange. It shares each shardReading that has no others.
func (r reading) restrictTo(keyRange change.KeyRange) reading {
	restricted := slices.Clone(r)
	for index, shard := range r {
		if shard == nil {
			continue
		}
		all := shard.fingerprints
		start := sort.Search(len(all), func(i int) bool { return bytes.Compare(all[i].Key, keyRange.Start) >= 0 })
		end := sort.Search(len(all), func(i int) bool { return !keyRange.EndsAfter(all[i].Key) })
		if end-start < len(all) {
			restricted[index] = &shardReading{snapshot: shard.snapshot, fingerprints: all[start:end]}
		}
	}
	return restricted
}

// find returns the fingerprint of key, or nil if there is no live row.
func (s *shardReading) find(key []byte) *change.Fingerprint {
	i, found := slices.BinarySearchFunc(s.fingerprints, key, func(f change.Fingerprint, key []byte) int { return bytes.Compare(f.Key, key) })
	if !found {
		return nil
	}
	return &s.fingerprints[i]
}

// getBucketRows returns the fingerprints that make up the bucket at index.
func (s *shardReading) getBucketRows(index int) []change.Fingerprint {
	return s.fingerprints[index*bucketRowCount : min((index+1)*bucketRowCount, len(s.fingerprints))]
}

func (s *shardReading) listBuckets(kind digestKind) []change.Bucket {
	index := 0
	if kind.isProjected {
		index++
	}
	if kind.ignoreVersions {
		index += 2
	}
	cache := &s.buckets[index]
	cache.once.Do(func() {
		cache.list = make([]change.Bucket, (len(s.fingerprints)+bucketRowCount-1)/bucketRowCount)
		for i := range cache.list {
			bucket, rows := &cache.list[i], s.getBucketRows(i)
			bucket.LastKey = rows[len(rows)-1].Key
			for j := range rows {
				bucket.Digest = change.AddToDigest(bucket.Digest, kind.getHash(&rows[j]), rows[j].Version, kind.ignoreVersions)
			}
		}
	})
	return cache.list
}

// readReplica runs a comparison and collects the fingerprints that it returns. budget may be nil for a read by key.
func readReplica(ctx context.Context, replica change.Replica, comparison *change.Comparison, shardCount int, budget *fingerprintBudget) (reading, change.ComparisonResult, error) {
	collected := make(reading, shardCount)
	for _, expected := range comparison.Expected {
		collected[expected.Shard] = &shardReading{}
	}
	var overflow error
	compare := replica.Compare
	if hashed, isServerHashed := replica.(change.ServerHashedReplica); isServerHashed {
		compare = hashed.CompareStored
	}
	result, err := compare(ctx, comparison, func(page []change.Fingerprint) error {
		if err := collected.addPage(page); err != nil {
			return err
		}
		overflow = budget.spend(page)
		return overflow
	})
	if overflow != nil {
		return nil, result, overflow
	}
	if err != nil {
		return nil, result, err
	}
	if len(result.Snapshots) != len(comparison.Expected) {
		return nil, result, failure.New(failure.Internal, "got %d snapshots for %d shards", len(result.Snapshots), len(comparison.Expected))
	}
	for _, snapshot := range result.Snapshots {
		collected[snapshot.Shard].snapshot = snapshot
	}
	return collected, result, nil
}

func (r reading) addPage(page []change.Fingerprint) error {
	keyBytes := 0
	for i := range page {
		keyBytes += len(page[i].Key)
	}
	keys := make([]byte, 0, keyBytes)
	for _, fingerprint := range page {
		if fingerprint.Shard >= len(r) || r[fingerprint.Shard] == nil {
			return failure.New(failure.Internal, "got a fingerprint of shard %d, which was not requested", fingerprint.Shard)
		}
		keys = append(keys, fingerprint.Key...)
		fingerprint.Key = keys[len(keys)-len(fingerprint.Key) : len(keys) : len(keys)]
		shard := r[fingerprint.Shard]
		shard.fingerprints = append(shard.fingerprints, fingerprint)
	}
	return nil
}

// fingerprintBudget bounds the fingerprints that concurrent reads of one range collect.
type fingerprintBudget struct {
	remaining int
	mutex     sync.Mutex
	// samples has evenly spaced keys of the pages, to choose a split point from.
	samples [][]byte
}

func newFingerprintBudget(count int) *fingerprintBudget {
	return &fingerprintBudget{remaining: count}
}

// spend returns an overflowError once the budget is exceeded by fingerprints of more than one key.
func (b *fingerprintBudget) spend(page []change.Fingerprint) error {
	if b == nil || len(page) == 0 {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for i := len(page) - 1; i >= 0; i -= 1 + len(page)/8 {
		b.samples = append(b.samples, bytes.Clone(page[i].Key))
	}
	if b.remaining -= len(page); b.remaining >= 0 {
		return nil
	}
	slices.SortFunc(b.samples, bytes.Compare)
	if b.samples = slices.CompactFunc(b.samples, bytes.Equal); len(b.samples) == 1 {
		return nil
	}
	return &overflowError{median: b.samples[len(b.samples)/2]}
}

// overflowError says that a range has too many fingerprints. There are keys below median, so both parts are smaller.
type overflowError struct{ median []byte }

func (e *overflowError) Error() string {
	return fmt.Sprintf("the range has too many rows and must be split at key %x", e.median)
}

func (e *overflowError) split(keyRange change.KeyRange) []change.KeyRange {
	return []change.KeyRange{{Start: keyRange.Start, End: e.median}, {Start: e.median, End: keyRange.End}}
}
