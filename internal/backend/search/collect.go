package search

import (
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// runCollector proposes, while the replica leads, to collect the tombstones through the checkpoints of Options.TombstoneAge ago.
func (p *partition) runCollector(group *replication.Group) {
	ticker := time.NewTicker(p.engine.options.TombstoneAge / change.FloorStepsPerAge)
	defer ticker.Stop()
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-ticker.C:
		}
		limits := versionList(p.floorSchedule.TakeDueLimits(p.copyState(), nil, time.Now(), p.engine.options.TombstoneAge))
		if limits != nil && group.IsLeader() && p.measureSize().tombstoneCount > 0 {
			// The next tick covers a failure.
			group.ProposeAsync(appendCommand(nil, commandCollect, &limits), func([]byte, error) {})
		}
	}
}
