package recovery

import (
	"context"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const referenceRestoreTimeout = 10 * time.Second

// restoreLostReferences runs while the total table still refuses inserts into the reference tables, so that no new row
// takes the key of a lost one. The write side with the highest cursor has every row that the others have.
//
// A failure does not stop the confirmation, because its cause, such as a lost migration, may need a confirmed table.
// The shard's Join then restores the rows.
func (o *OwnershipConfirmer) restoreLostReferences(ctx context.Context, confirmations []confirmation) {
	var latest *shardHistory
	for i := range confirmations {
		peer := &confirmations[i].peer
		isWriteSide := peer.Epoch != 0 && change.OwnerLog(peer.Shard, peer.Epoch) != change.TotalLog
		if confirmations[i].hasLostCommits && isWriteSide && (latest == nil || peer.Cursor > latest.Cursor) {
			latest = peer
		}
	}
	if latest == nil || o.RestoreReferences == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, referenceRestoreTimeout)
	defer cancel()
	if err := o.RestoreReferences(ctx, latest.Shard); err != nil {
		o.Store.Options.Logger.Warn("cannot restore the lost reference rows before the confirmation",
			"shard", latest.Shard, "error", err)
	}
}
