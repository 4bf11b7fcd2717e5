package verify

import (
	"context"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// maxRereadCount doubling delays from recheckDelay take 630 ms, in which a hot column changes again.
const maxRereadCount = 6

// patchVote asks the owner's replicas which rows of a patch they support. No replica shows a hot row at the patch's
// version, so a later version must count. But a delta leaves the other columns as the patch has them, so each column
// must be equal to the patch's, or be seen to change above its snapshot, in which case the stream replaces it.
type patchVote struct {
	rows       []change.Row
	comparison change.Comparison
	// snapshots is indexed by shard.
	snapshots []change.Snapshot
	kind      digestKind
	// hasher is nil for a store that replaces whole rows.
	hasher      change.ColumnHasher
	rereadCount int
}

func newPatchVote(store change.Store, patch *change.Patch, shardCount, rereadCount int) *patchVote {
	v := &patchVote{
		rows: patch.Rows, comparison: change.Comparison{After: change.ListTargets(patch.Snapshots)},
		snapshots: make([]change.Snapshot, shardCount), kind: digestKind{ignoreVersions: !store.HasRowVersions()},
		rereadCount: rereadCount,
	}
	v.hasher, _ = store.(change.ColumnHasher)
	for _, snapshot := range patch.Snapshots {
		v.comparison.Expected = append(v.comparison.Expected, change.ShardBuckets{Shard: snapshot.Shard})
		v.snapshots[snapshot.Shard] = snapshot
	}
	for i := range patch.Rows {
		v.comparison.Keys = append(v.comparison.Keys, patch.Rows[i].Key)
	}
	return v
}

type replicaAnswer struct {
	// votes says for each row whether the replica supports it.
	votes []bool
	err   error
}

// startReads reads all replicas at once, so that one that is paused delays only a decision that needs it.
func (v *patchVote) startReads(ctx context.Context, replicas []change.Replica) <-chan replicaAnswer {
	answers := make(chan replicaAnswer, len(replicas))
	for _, replica := range replicas {
		go func() {
			votes, err := v.readVotes(ctx, replica)
			answers <- replicaAnswer{votes, err}
		}()
	}
	return answers
}

func (v *patchVote) readVotes(ctx context.Context, replica change.Replica) ([]bool, error) {
	votes := make([]bool, len(v.rows))
	var first reading
	for readIndex := 0; ; readIndex++ {
		latest, _, err := readReplica(ctx, replica, &v.comparison, len(v.snapshots), nil)
		if err != nil {
			return nil, err
		}
		if readIndex == 0 {
			first = latest
		}
		needsReread := false
		for i := range v.rows {
			row := &v.rows[i]
			actual := first[row.Shard].find(row.Key)
			votes[i] = votes[i] || v.isSupported(row, actual, latest[row.Shard].find(row.Key))
			needsReread = needsReread || !votes[i] && v.isSuperseded(row, actual)
		}
		if !needsReread || readIndex == v.rereadCount {
			return votes, nil
		}
		if err := wait.SleepOrFail(ctx, recheckDelay<<readIndex); err != nil {
			return nil, err
		}
	}
}

// isSupported reports whether a replica's first and latest fingerprints, each nil for no row, agree with row.
func (v *patchVote) isSupported(row *change.Row, first, latest *change.Fingerprint) bool {
	switch {
	case first == nil || row.Deleted:
		return first == nil && row.Deleted
	case !v.isSuperseded(row, first):
		return v.kind.matches(&change.Fingerprint{Version: row.Version, Hash: change.HashRow(row.Key, row.Value)}, first)
	case first.ColumnHashes == "":
		return true // The later write replaces the whole row.
	case latest == nil || v.hasher == nil:
		return false
	}
	// The lengths differ while a migration reaches the nodes.
	hashes := v.hasher.HashRowColumns(row)
	return len(hashes) == len(first.ColumnHashes) &&
		len(hashes.ListUnexplainedColumns(first.ColumnHashes, latest.ColumnHashes)) == 0
}

// isSuperseded reports whether actual is a version of the live row from above the patch's snapshot.
func (v *patchVote) isSuperseded(row *change.Row, actual *change.Fingerprint) bool {
	return actual != nil && !row.Deleted && !v.kind.ignoreVersions &&
		v.snapshots[row.Shard].Low.Less(actual.Version) && row.Version.Less(actual.Version)
}
