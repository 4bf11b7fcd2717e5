package search

import (
	"time"

	"github.com/tablesplit/tablesplit/internal/replication"
)

// collectionsPerAge is how often tombstones are collected within Options.TombstoneAge.
const collectionsPerAge = 4

// runCollector proposes, while the replica leads, to collect the tombstones through the checkpoints of Options.TombstoneAge ago.
// The timer only spares chunks in flight from being read again. The floor is what makes collection safe (R4).
func (p *partition) runCollector(group *replication.Group) {
	ticker := time.NewTicker(p.engine.options.TombstoneAge / collectionsPerAge)
	defer ticker.Stop()
	var history []versionList
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-ticker.C:
		}
		if history = append(history, p.listCheckpoints()); len(history) <= collectionsPerAge {
			continue
		}
		isHeld := p.floorHold.IsActive(p.copyState(), time.Now(), p.engine.options.TombstoneAge)
		if !isHeld && group.IsLeader() && p.measureSize().tombstoneCount > 0 {
			group.ProposeAsync(appendCommand(nil, commandCollect, &history[0]), func([]byte, error) {}) // the next tick covers a failure
		}
		history = history[1:]
	}
}

func (p *partition) listCheckpoints() versionList {
	state := p.copyState()
	checkpoints := make(versionList, len(state.Shards))
	for i := range state.Shards {
		checkpoints[i].Shard, checkpoints[i].Version = state.Shards[i].Shard, state.GetCheckpoint(&state.Shards[i])
	}
	return checkpoints
}
