package memorystore

import (
	"context"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Cluster is the stores of one split.
type Cluster struct {
	Total            *Store
	Shards           []*Store
	SearchPartitions []*Store
	// Topology has the stores above.
	Topology     *change.Topology
	ComputeShard func(key []byte) int
}

// NewCluster returns empty stores with the given options, whose Self, Shards and IsProjected it ignores.
// If options.ComputeShard is nil, the shard is a hash of the whole key.
func NewCluster(shardCount, searchPartitionCount int, options Options) *Cluster {
	if options.ComputeShard == nil {
		options.ComputeShard = func(key []byte) int { return int(xxh3.Hash(key) % uint64(shardCount)) }
	}
	newStore := func(self change.LogID, shards []int) *Store {
		options.Self, options.Shards, options.IsProjected = self, shards, self == change.NoLog
		return New(options)
	}
	cluster := &Cluster{Total: newStore(change.TotalLog, change.ListShards(shardCount, 0, 1)), ComputeShard: options.ComputeShard}
	var shards []change.Store
	for shard := range shardCount {
		cluster.Shards = append(cluster.Shards, newStore(change.LogID(shard), []int{shard}))
		shards = append(shards, cluster.Shards[shard])
	}
	var partitions []change.Sink
	for partition := range searchPartitionCount {
		cluster.SearchPartitions = append(cluster.SearchPartitions, newStore(change.NoLog, change.ListShards(shardCount, partition, searchPartitionCount)))
		partitions = append(partitions, cluster.SearchPartitions[partition])
	}
	cluster.Topology = change.NewTopology(cluster.Total, shards, partitions)
	return cluster
}

// GetStore returns the store with the given log.
func (c *Cluster) GetStore(log change.LogID) *Store {
	if log == change.TotalLog {
		return c.Total
	}
	return c.Shards[log]
}

// ListStores returns every store, in the order of Topology.Targets.
func (c *Cluster) ListStores() []*Store {
	return append(append([]*Store{c.Total}, c.Shards...), c.SearchPartitions...)
}

// Write applies write at the current write side of its key, following redirects.
func (c *Cluster) Write(ctx context.Context, write *change.Write) (change.WriteResult, error) {
	for epoch := change.InitialEpoch; ; {
		result, err := c.GetStore(change.OwnerLog(c.ComputeShard(write.Key), epoch)).Write(ctx, write)
		if !failure.Is(err, failure.WrongOwner) {
			return result, err
		}
		epoch = failure.From(err).Epoch
	}
}
