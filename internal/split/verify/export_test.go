package verify

import "testing"

// LimitFingerprints lowers the fingerprints that a task holds in memory, until the test ends.
func LimitFingerprints(t *testing.T, count int) {
	ownerCount, replicaCount := maxOwnerFingerprints, maxReplicaFingerprints
	maxOwnerFingerprints, maxReplicaFingerprints = count, count
	t.Cleanup(func() { maxOwnerFingerprints, maxReplicaFingerprints = ownerCount, replicaCount })
}

// InterleaveRanges exports interleaveRanges.
var InterleaveRanges = interleaveRanges

// MaxTaskCount exports maxTaskCount.
const MaxTaskCount = maxTaskCount

// MaxQueuedRangeCount exports maxQueuedRangeCount.
const MaxQueuedRangeCount = maxQueuedRangeCount

// BaseTaskCount exports baseTaskCount.
const BaseTaskCount = baseTaskCount
