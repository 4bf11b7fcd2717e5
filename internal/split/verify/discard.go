package verify

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
)

// maxCatchUpTime is how long SaveBeforeDiscard lets the stream deliver the deletes of rows that look extra.
const maxCatchUpTime = 2 * time.Second

// SaveBeforeDiscard precedes the Reset that empties a shard. If the shard has been a write side, it saves the rows that
// its write side lacks or has in an earlier version. The shard need not be complete, or follow its stream.
func SaveBeforeDiscard(
	ctx context.Context, topology *change.Topology, target *change.Target, pacer *rangejob.Pacer,
) error {
	state, err := target.Sink.GetState(ctx)
	if err != nil {
		return err
	}
	if shard := &state.Shards[0]; shard.Epoch == change.InitialEpoch || !shard.HasRows {
		return nil
	}
	owners := slices.Repeat([]change.LogID{change.TotalLog}, len(topology.Shards))
	err = compareRanges(ctx, topology.Total, pacer, func(ctx context.Context, keyRange change.KeyRange) error {
		p := &patcher{
			comparer: newComparer(topology, keyRange, owners), timeout: rangejob.CallTimeout, saved: &savedRows{},
			staleStates: map[*change.Target]*change.State{target: state},
		}
		p.onlySaves = true
		return p.saveExtraRows(ctx, target)
	})
	if errors.Is(err, errUnreadableSink) {
		return nil
	}
	return err
}

// errUnreadableSink means that no retry would read a sink, such as a table that was dropped. A rebuild is its repair.
var errUnreadableSink = errors.New("the sink's rows cannot be read")

func (p *patcher) saveExtraRows(ctx context.Context, target *change.Target) error {
	expected, _, err := p.readAnyOwnerReplica(ctx, target.Shards)
	if err != nil {
		return err
	}
	suspects, err := p.findStaleRows(ctx, []StaleTarget{{Target: target, Shards: target.Shards}}, expected)
	if err != nil {
		return err
	}
	switch err := p.failures[target]; {
	case errors.As(err, new(*change.ForeignRowError)):
		return err
	case failure.Is(err, failure.Halted), failure.Is(err, failure.Corrupt):
		return errUnreadableSink
	}
	suspects = slices.DeleteFunc(suspects, func(s suspect) bool { return s.actual.row == nil })
	if err := p.patchSuspects(ctx, suspects); err != nil {
		return err
	}
	return p.failures[target]
}
