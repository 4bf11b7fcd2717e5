package fence

import (
	"context"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/apply"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// requireNoLostReference refuses the rollback of a peer whose rows may refer to reference rows that the source has lost.
// Its Join of the total log restores them, but only while it is the write side.
func (g *HandoffGuard) requireNoLostReference(ctx context.Context, peers []*meta.Store) error {
	if !g.Store.LogsReferences() || len(peers) == 0 {
		return nil
	}
	jumps, err := apply.ReadJumps(ctx, g.Store)
	if err != nil || len(jumps) == 0 {
		return err
	}
	return meta.ForEachStore(peers, func(_ int, peer *meta.Store) error {
		state, err := peer.States.ReadState(ctx, peer.Shards)
		if err != nil || !apply.HasLostTotalCursor(state, jumps) {
			return err
		}
		return failure.New(failure.Refused, "%s may have reference rows that the source has lost, and has yet to follow "+
			"the source's log again; `tablesplit status` shows what it waits for", peer.Name)
	})
}
