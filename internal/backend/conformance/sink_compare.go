package conformance

import (
	"context"
	"errors"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func (f *sinkFixture) copyOldRows(rowCount int) []change.Row {
	f.Helper()
	rows := make([]change.Row, rowCount)
	for id := range rows {
		rows[id] = newOldRow(id)
	}
	f.require(f.commitChunk(wholeTable, joinPosition, rows...))
	return rows
}

func testCompareReturnsMismatchedBuckets(f *sinkFixture) {
	const bucketLength = 10
	// There are more rows than fit in one page of fingerprints.
	rows := f.copyOldRows(5000)
	comparison := &change.Comparison{Expected: []change.ShardBuckets{{}}, IgnoreVersions: !hasRowVersions(f.Sink.Sink)}
	for bucketRows := range slices.Chunk(rows, bucketLength) {
		bucket := change.Bucket{LastKey: bucketRows[bucketLength-1].Key}
		for i := range bucketRows {
			bucket.Digest = change.AddToDigest(bucket.Digest, hashRow(&bucketRows[i], f.IsProjected), bucketRows[i].Version, comparison.IgnoreVersions)
		}
		comparison.Expected[0].Buckets = append(comparison.Expected[0].Buckets, bucket)
	}
	f.assertRows(rows...)
	f.streamDelete(20)
	expected := slices.Concat(rows[21:30], rows[4000:4009], []change.Row{f.streamPut(4009, -1), f.streamPut(len(rows), 0)})
	for _, replica := range f.ListReplicas() {
		fingerprints, result := f.compare(replica, comparison)
		f.assertFingerprints(f.getTarget(), fingerprints, expected)
		if !slices.Equal(result.Mismatches, []change.BucketIndex{{Index: 2}, {Index: 400}}) || result.RowCount != len(rows) {
			f.Fatalf("replica %s returned %+v", replica.Name(), result)
		}
		if !slices.Equal(result.Snapshots, newSnapshots(f.position)) {
			f.Fatalf("replica %s read at %+v, expected position %d", replica.Name(), result.Snapshots, f.position)
		}
	}
}

func testCompareReadsRangesAndKeys(f *sinkFixture) {
	rows := f.copyOldRows(20)
	f.streamDelete(3)
	rows[4] = f.streamPut(4, -1)
	shards, replicas := []change.ShardBuckets{{}}, f.ListReplicas()
	for _, replica := range replicas {
		fingerprints, _ := f.compare(replica, &change.Comparison{Expected: shards, Range: change.KeyRange{Start: rows[2].Key, End: rows[6].Key}})
		f.assertFingerprints(f.getTarget(), fingerprints, []change.Row{rows[2], rows[4], rows[5]})
		keys := [][]byte{rows[3].Key, rows[4].Key, rows[19].Key, newKey(0, 20)}
		fingerprints, _ = f.compare(replica, &change.Comparison{Expected: shards, Keys: keys, WithProjection: !f.IsProjected})
		f.assertFingerprints(f.getTarget(), fingerprints, []change.Row{rows[4], rows[19]})
		if !f.IsProjected && fingerprints[0].ProjectedHash != hashRow(&rows[4], true) {
			f.Fatalf("replica %s returned a wrong projected hash", replica.Name())
		}
	}

	discard := func([]change.Fingerprint) error { return nil }
	batch := f.appendChanges(&rows[0])
	waiting := &change.Comparison{Expected: shards, After: []change.ShardVersion{{Version: rows[0].Version}}}
	ctx, cancel := context.WithTimeout(f.ctx, blockedTime)
	defer cancel()
	if _, err := replicas[0].Compare(ctx, waiting, discard); err == nil {
		f.Fatal("Compare succeeded before the replica had passed Comparison.After")
	}
	f.require(f.assertWaits(func() error {
		_, compareErr := replicas[len(replicas)-1].Compare(f.ctx, waiting, discard)
		_, stateErr := f.WaitState(f.ctx, waiting.After)
		return errors.Join(compareErr, stateErr)
	}, func() { f.applyBatch(batch) }))
	if _, err := replicas[0].Compare(f.ctx, waiting, func([]change.Fingerprint) error { return errors.New("injected") }); err == nil {
		f.Fatal("Compare ignored the error of emit")
	}
}
