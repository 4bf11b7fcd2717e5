package meta

import (
	"golang.org/x/sync/errgroup"
)

// storeParallelism is the number of stores that an operator's command works on at once.
const storeParallelism = 16

// Cluster is the stores of a configuration.
type Cluster struct {
	// Total is nil if only Copies are in PostgreSQL.
	Total          *Store
	Shards, Copies []*Store
	// Stores has all of them, in that order.
	Stores []*Store
	// ProcessCount is the number of nodes that connect to the stores.
	ProcessCount int
}

// ForEachStore calls action for storeParallelism stores at a time, and returns the first error.
func ForEachStore[S any](stores []S, action func(index int, store S) error) error {
	var group errgroup.Group
	group.SetLimit(storeParallelism)
	for index, store := range stores {
		group.Go(func() error { return action(index, store) })
	}
	return group.Wait()
}
