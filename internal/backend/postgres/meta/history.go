package meta

import (
	"sync/atomic"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// peerSet finds the other store of each of a store's shards.
type peerSet struct {
	store *Store
	// ShardStores has, in the total table's store, each store that was opened with it as its Source.
	ShardStores []atomic.Pointer[Store]
}

func (p *peerSet) GetPeerLog(shard int) change.LogID {
	if p.store.Options.Log == change.TotalLog {
		return change.LogID(shard)
	}
	return change.TotalLog
}

// GetPeer returns the shard's other store, or nil if none was opened.
func (p *peerSet) GetPeer(shard int) *Store {
	if p.store.Options.Log == change.TotalLog {
		return p.ShardStores[shard].Load()
	}
	return p.store.Options.Source
}
