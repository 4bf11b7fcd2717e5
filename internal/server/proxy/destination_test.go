package proxy

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/source"
)

// The generated key can belong to another shard of the source, whose fence must then hold the statement.
func TestInsertOfAGeneratedKeyExpectsAFenceOnlyOnTheSource(t *testing.T) {
	d := decider{
		ownership: &source.Ownership{HasFence: true, IsConfirmed: true, IsDivided: true, Epochs: []uint32{1, 1, 2}},
		source:    &side{shard: allShards}, shards: []*side{{shard: 0}, {shard: 1}, {shard: 2}},
	}
	for shard, expectedSide := range []*side{d.source, d.source, d.shards[2]} {
		chosen, err := d.chooseNewKey(&route.Plan{Flags: route.WritesShard}, shard)
		if err != nil || chosen.side != expectedSide || chosen.mayMeetFence != expectedSide.isSource() {
			t.Errorf("shard %d: got %+v and error %v, expected side %d", shard, chosen, err, expectedSide.shard)
		}
	}
}
