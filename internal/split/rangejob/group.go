package rangejob

import (
	"iter"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// GroupBy yields the items with equal keys together. Groups and items keep the order of items,
// so that a seeded simulation can replay a job.
func GroupBy[T any, K comparable](items []T, getKey func(*T) K) iter.Seq2[K, []T] {
	var keys []K
	groups := map[K][]T{}
	for i := range items {
		key := getKey(&items[i])
		if groups[key] == nil {
			keys = append(keys, key)
		}
		groups[key] = append(groups[key], items[i])
	}
	return func(yield func(K, []T) bool) {
		for _, key := range keys {
			if !yield(key, groups[key]) {
				return
			}
		}
	}
}

// GroupByOwner yields shards by their write side in owners.
func GroupByOwner(shards []int, owners []change.LogID) iter.Seq2[change.LogID, []int] {
	return GroupBy(shards, func(shard *int) change.LogID { return owners[*shard] })
}

// FilterSnapshots returns the snapshots of shards, which is sorted.
func FilterSnapshots(snapshots []change.Snapshot, shards []int) []change.Snapshot {
	var filtered []change.Snapshot
	for _, snapshot := range snapshots {
		if _, found := slices.BinarySearch(shards, snapshot.Shard); found {
			filtered = append(filtered, snapshot)
		}
	}
	return filtered
}
