package change

import (
	"slices"
	"strconv"

	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
)

// Target is a sink with its role in the topology.
type Target struct {
	// Name is "total", "shard/N", "search/N" or "copy/NAME".
	Name string
	Sink Sink
	// Log is the sink's own log, or NoLog.
	Log LogID
	// Shards is the sorted shards that the sink holds.
	Shards []int
	// IsProjected means that the sink stores only the search projection of each row.
	IsProjected bool
	// Keys has the keys of the rows that the sink stores. An index has only those of a group's main table.
	// Its State still covers every key.
	Keys KeyRange
}

// Topology is all the stores of one split.
type Topology struct {
	Total  Store
	Shards []Store
	// Targets has every sink, including Total and Shards.
	Targets []Target
	// Generation is that of the command that started the split. Every effect on a store carries it (R14).
	Generation uint64
	// Migrations is the Reset.Migrations of that command.
	Migrations []byte
	// MainKeys has the keys of the group's main table.
	MainKeys KeyRange
	// ReferenceKey is the first key of the reference tables, or nil if the group has none.
	ReferenceKey []byte
	// SaveWrites, unless nil, stores writes durably for the operator, and describes where.
	SaveWrites func(writes *SavedWrites) (location string, err error)
	// Version says which methods the stores' nodes serve.
	Version *clusterversion.Gate
}

// WithGeneration returns the same stores, for work that belongs to the split that started in generation.
func (t *Topology) WithGeneration(generation uint64) *Topology {
	topology := *t
	topology.Generation = generation
	return &topology
}

// NewTopology returns the topology of a total table, its shards and the partitions of the search index.
func NewTopology(total Store, shards []Store, searchPartitions []Sink) *Topology {
	topology := &Topology{Total: total, Shards: shards}
	topology.Targets = []Target{{Name: TotalLog.String(), Sink: total, Log: TotalLog, Shards: ListShards(len(shards), 0, 1)}}
	for shard, store := range shards {
		topology.Targets = append(topology.Targets, Target{Name: LogID(shard).String(), Sink: store, Log: LogID(shard), Shards: []int{shard}})
	}
	for partition, sink := range searchPartitions {
		topology.Targets = append(topology.Targets, Target{
			Name: "search/" + strconv.Itoa(partition), Sink: sink, Log: NoLog, IsProjected: true,
			Shards: ListShards(len(shards), partition, len(searchPartitions)),
		})
	}
	return topology
}

// AddCombinedCopy attaches one more sink of whole rows of every shard.
func (t *Topology) AddCombinedCopy(name string, sink Sink) {
	t.Targets = append(t.Targets, Target{Name: "copy/" + name, Sink: sink, Log: NoLog, Shards: ListShards(len(t.Shards), 0, 1)})
}

// SetMainKeys sets MainKeys, and gives the partitions of the search index only those rows.
func (t *Topology) SetMainKeys(keyRange KeyRange) {
	t.MainKeys = keyRange
	for i := range t.Targets {
		if t.Targets[i].IsProjected {
			t.Targets[i].Keys = keyRange
		}
	}
}

// GetStore returns the store with the given log.
func (t *Topology) GetStore(log LogID) Store {
	if log == TotalLog {
		return t.Total
	}
	return t.Shards[log]
}

// ListFollowers returns the sinks that the reader of log feeds.
func (t *Topology) ListFollowers(log LogID) []Target {
	var followers []Target
	for _, target := range t.Targets {
		if target.Log != log && (log == TotalLog || target.Holds(int(log))) {
			followers = append(followers, target)
		}
	}
	return followers
}

// Holds reports whether the sink holds shard.
func (t *Target) Holds(shard int) bool {
	_, found := slices.BinarySearch(t.Shards, shard)
	return found
}

// Takes reports whether the sink gets a record of one of its shards, or of a reference table.
func (t *Target) Takes(record *Record) bool {
	return len(record.Key) == 0 || t.Keys.Contains(record.Key)
}
