package meta

import (
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
)

// storeParallelism is the number of stores that an operator's command works on at once.
const storeParallelism = 16

// See ScalePollInterval.
const unscaledShardCount, maxPollScale = 4, 16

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

// PollEachStore calls poll with the index of each of stores. Background work uses it instead of ForEachStore, because
// it takes a database's stores one after another, and so needs one connection. It skips the rest of a database after
// a connection error or a timeout.
func PollEachStore(stores []*Store, poll func(index int) error) {
	var databases [][]int
	databaseIndexes := map[*Store]int{}
	for index, store := range stores {
		database, isKnown := databaseIndexes[store.FirstInDatabase]
		if !isKnown {
			database, databaseIndexes[store.FirstInDatabase] = len(databases), len(databases)
			databases = append(databases, nil)
		}
		databases[database] = append(databases[database], index)
	}
	_ = ForEachStore(databases, func(_ int, indexes []int) error {
		for _, index := range indexes {
			if conn.IsConnectionError(poll(index)) {
				break
			}
		}
		return nil
	})
}

// ScalePollInterval returns the interval at which to poll the store, so that the polls of all shards together cost no
// more than those of unscaledShardCount shards at interval (R21). The source is polled at interval.
func (s *Store) ScalePollInterval(interval time.Duration) time.Duration {
	if s.Options.Log < 0 {
		return interval
	}
	return interval * time.Duration(min(max(s.Options.ShardCount/unscaledShardCount, 1), maxPollScale))
}
