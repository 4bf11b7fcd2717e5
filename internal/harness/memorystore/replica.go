package memorystore

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"strconv"

	"github.com/RaduBerinde/btreemap"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const treeDegree = 16

// replica is one copy of a store's rows and tombstones. The store's mutex guards it, and stored slices are immutable.
type replica struct {
	store *Store
	index int
	rows  *btreemap.BTreeMap[[]byte, change.Row]
}

func newReplica(store *Store, index int) *replica {
	return &replica{store: store, index: index, rows: btreemap.New[[]byte, change.Row](treeDegree, bytes.Compare)}
}

func (r *replica) get(key []byte) (change.Row, bool) {
	_, row, found := r.rows.Get(key)
	return row, found
}

func (r *replica) set(row change.Row) { r.rows.ReplaceOrInsert(row.Key, row) }

func (r *replica) iterate(keys change.KeyRange) iter.Seq[change.Row] {
	return func(yield func(change.Row) bool) {
		for key, row := range r.rows.Ascend(btreemap.GE(keys.Start), btreemap.Max[[]byte]()) {
			if !keys.EndsAfter(key) || !yield(row) {
				return
			}
		}
	}
}

// Name implements change.Replica.
func (r *replica) Name() string { return "replica-" + strconv.Itoa(r.index) }

// Compare implements change.Replica.
func (r *replica) Compare(ctx context.Context, comparison *change.Comparison, emit func([]change.Fingerprint) error) (change.ComparisonResult, error) {
	var rows []change.Row
	var snapshots []change.Snapshot
	err := r.store.readState(ctx, comparison.After, func() (err error) {
		if len(comparison.Keys) == 0 {
			rows = slices.Collect(r.iterate(comparison.Range))
		}
		for _, key := range comparison.Keys {
			if row, found := r.get(key); found {
				rows = append(rows, row)
			}
		}
		snapshots, err = r.store.state.ListSnapshots(comparison.ListShards(), false)
		return err
	})
	if err != nil {
		return change.ComparisonResult{}, err
	}
	differ := change.NewDiffer(comparison, emit)
	for _, row := range rows {
		if row.Deleted || !differ.Includes(row.Shard) {
			continue
		}
		fingerprint := change.Fingerprint{Shard: row.Shard, Key: row.Key, Version: row.Version, Hash: change.HashRow(row.Key, row.Value)}
		if comparison.WithProjection {
			fingerprint.ProjectedHash = change.HashRow(row.Key, r.store.options.AppendProjection(nil, row.Value))
		}
		if err := differ.Add(fingerprint); err != nil {
			return change.ComparisonResult{}, err
		}
	}
	return differ.Finish(snapshots)
}

// ListRows returns the live rows of the replica with index replicaIndex, in key order.
func (s *Store) ListRows(replicaIndex int) []change.Row {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rows := slices.Collect(s.replicas[replicaIndex].iterate(change.KeyRange{}))
	return slices.DeleteFunc(rows, func(row change.Row) bool { return row.Deleted })
}

// PlantRow stores row in one replica as it is, bypassing the protocol, to simulate corruption.
func (s *Store) PlantRow(replicaIndex int, row change.Row) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	row.Shard = s.options.ComputeShard(row.Key)
	s.replicas[replicaIndex].set(row)
}

// RemoveRow removes key from one replica without a tombstone, bypassing the protocol, to simulate corruption.
func (s *Store) RemoveRow(replicaIndex int, key []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replicas[replicaIndex].rows.Delete(key)
}
