package change

import (
	"bytes"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// Fingerprint identifies the contents of one live row.
type Fingerprint struct {
	Shard   int
	Key     []byte
	Version Version
	// Hash is HashRow of the stored value.
	Hash uint64
	// ProjectedHash is HashRow of the value's search projection, if Comparison.WithProjection asked for it.
	ProjectedHash uint64
	// ColumnHashes is empty except in a comparison by keys, on a store that applies updates column by column.
	ColumnHashes ColumnHashes
}

// FingerprintPage is a list of fingerprints in one message.
type FingerprintPage struct{ Fingerprints []Fingerprint }

// HashRow hashes a row's key and value.
func HashRow(key, value []byte) uint64 {
	high, low := bits.Mul64(xxh3.Hash(key)|1, 0x9e3779b97f4a7c15)
	return xxh3.Hash(value) ^ high ^ low
}

// Bucket is the expected digest of one shard's rows from the previous bucket's last key (exclusive) through LastKey.
type Bucket struct {
	LastKey []byte
	Digest  uint64
}

// ShardBuckets is one shard's buckets in key order.
type ShardBuckets struct {
	Shard   int
	Buckets []Bucket
}

// Comparison asks a replica to read back its live rows and return the fingerprints of those that are not as expected.
type Comparison struct {
	// Range is read from one snapshot, unless Keys is given.
	Range KeyRange
	// Keys, if not empty, is the sorted keys to read instead of Range.
	Keys [][]byte
	// Expected lists the shards to read, sorted. A row after a shard's last bucket is always returned,
	// so a shard without buckets returns every fingerprint.
	Expected []ShardBuckets
	// After is what the replica must have applied first. The call waits for it.
	After []ShardVersion
	// IgnoreVersions leaves versions out of the digests, for an owner whose rows have none.
	IgnoreVersions bool
	// WithProjection asks a store of whole rows for Fingerprint.ProjectedHash too.
	WithProjection bool
	// SchemaRevision is the revision of the schema that a replica in another process needs for that projection.
	SchemaRevision int
}

// ListShards returns the shards to read.
func (c *Comparison) ListShards() []int {
	shards := make([]int, len(c.Expected))
	for i := range c.Expected {
		shards[i] = c.Expected[i].Shard
	}
	return shards
}

// ComparisonResult describes a finished Comparison.
type ComparisonResult struct {
	// Snapshots is the replica's snapshot of each shard in Comparison.Expected.
	Snapshots []Snapshot
	// Mismatches names each bucket whose digest differed, as an index into its shard's Buckets.
	// All the replica's fingerprints in those buckets were returned, and there may be none.
	Mismatches []BucketIndex
	// RowCount is the number of live rows that the replica read.
	RowCount int
}

// BucketIndex identifies a bucket of a Comparison.
type BucketIndex struct{ Shard, Index int }

// AddToDigest returns digest with one more row in it.
func AddToDigest(digest, hash uint64, version Version, ignoreVersions bool) uint64 {
	if !ignoreVersions {
		hash ^= version.Position*0x9e3779b97f4a7c15 + uint64(version.Epoch)*0xc2b2ae3d27d4eb4f
	}
	high, low := bits.Mul64(hash^0xa0761d6478bd642f, 0xe7037ed1a0b428db)
	return digest + (high ^ low)
}

// Differ is the replica's side of a Comparison.
type Differ struct {
	ignoreVersions bool
	shards         []*shardDiffer // indexed by shard
	emit           func([]Fingerprint) error
	output         fingerprintBuffer
	result         ComparisonResult
}

type shardDiffer struct {
	ShardBuckets
	index  int
	digest uint64
	// pending is the current bucket's rows, until its digest is known or overflowed is set.
	pending    fingerprintBuffer
	overflowed bool
}

const fingerprintPageLength = 4096

type fingerprintBuffer struct {
	fingerprints []Fingerprint
	keys         []byte
}

func (b *fingerprintBuffer) add(fingerprint Fingerprint) {
	start := len(b.keys)
	b.keys = append(b.keys, fingerprint.Key...)
	fingerprint.Key = b.keys[start:len(b.keys):len(b.keys)]
	b.fingerprints = append(b.fingerprints, fingerprint)
}

func (b *fingerprintBuffer) reset() { b.fingerprints, b.keys = b.fingerprints[:0], b.keys[:0] }

// NewDiffer returns a Differ that passes fingerprints to emit, in key order within each shard. emit must not retain them.
func NewDiffer(comparison *Comparison, emit func([]Fingerprint) error) *Differ {
	differ := &Differ{ignoreVersions: comparison.IgnoreVersions, emit: emit}
	for _, expected := range comparison.Expected {
		for len(differ.shards) <= expected.Shard {
			differ.shards = append(differ.shards, nil)
		}
		differ.shards[expected.Shard] = &shardDiffer{ShardBuckets: expected}
	}
	return differ
}

// Includes reports whether the comparison covers shard.
func (d *Differ) Includes(shard int) bool { return shard < len(d.shards) && d.shards[shard] != nil }

// Add takes the next live row of an included shard, in key order within that shard. It copies the key.
func (d *Differ) Add(fingerprint Fingerprint) error {
	shard := d.shards[fingerprint.Shard]
	d.result.RowCount++
	for shard.index < len(shard.Buckets) && bytes.Compare(shard.Buckets[shard.index].LastKey, fingerprint.Key) < 0 {
		d.closeBucket(shard)
	}
	if shard.index == len(shard.Buckets) || shard.overflowed {
		d.output.add(fingerprint)
	} else {
		shard.digest = AddToDigest(shard.digest, fingerprint.Hash, fingerprint.Version, d.ignoreVersions)
		shard.pending.add(fingerprint)
		if len(shard.pending.fingerprints) > fingerprintPageLength {
			shard.overflowed = true
			d.outputPending(shard)
		}
	}
	if len(d.output.fingerprints) < fingerprintPageLength {
		return nil
	}
	return d.flush()
}

func (d *Differ) closeBucket(shard *shardDiffer) {
	if shard.overflowed || shard.digest != shard.Buckets[shard.index].Digest {
		d.result.Mismatches = append(d.result.Mismatches, BucketIndex{shard.Shard, shard.index})
		d.outputPending(shard)
	}
	shard.pending.reset()
	shard.index, shard.digest, shard.overflowed = shard.index+1, 0, false
}

func (d *Differ) outputPending(shard *shardDiffer) {
	for _, fingerprint := range shard.pending.fingerprints {
		d.output.add(fingerprint)
	}
	shard.pending.reset()
}

func (d *Differ) flush() error {
	if len(d.output.fingerprints) == 0 {
		return nil
	}
	defer d.output.reset()
	return d.emit(d.output.fingerprints)
}

// Finish closes the remaining buckets and returns the result of a read at snapshots.
func (d *Differ) Finish(snapshots []Snapshot) (ComparisonResult, error) {
	for _, shard := range d.shards {
		for shard != nil && shard.index < len(shard.Buckets) {
			d.closeBucket(shard)
		}
	}
	d.result.Snapshots = snapshots
	return d.result, d.flush()
}
