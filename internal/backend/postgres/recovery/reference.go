package recovery

import (
	"context"
	"fmt"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const (
	referenceRestoreTimeout = 10 * time.Second
	// flagUnconfirmedShard does nothing if another node has confirmed the shard, whose Join may already be over.
	flagUnconfirmedShard = `INSERT INTO {meta}.flag SELECT '%s' FROM {meta}.ownership
		WHERE shard = %d AND confirmed_incarnation <> {meta}.get_incarnation() ON CONFLICT DO NOTHING`
)

// restoreLostReferences runs while the total table still refuses inserts into the reference tables, so that no new row
// takes the key of a lost one. The write side with the highest cursor has every row that the others have.
//
// A failure does not stop the confirmation, because its cause, such as a lost migration, may need a confirmed table.
// A flag then keeps the inserts refused until the shard's Join has restored the rows.
func (o *OwnershipConfirmer) restoreLostReferences(ctx context.Context, confirmations []confirmation) error {
	var latest *shardHistory
	for i := range confirmations {
		peer := &confirmations[i].peer
		epoch := max(peer.Epoch, confirmations[i].adoptedEpoch) // The peer may just have taken the shard back.
		isWriteSide := epoch != 0 && change.OwnerLog(peer.Shard, epoch) != change.TotalLog
		if confirmations[i].hasLostCommits && isWriteSide && (latest == nil || peer.Cursor > latest.Cursor) {
			latest = peer
		}
	}
	if latest == nil || o.RestoreReferences == nil {
		return nil
	}
	restoreContext, cancel := context.WithTimeout(ctx, referenceRestoreTimeout)
	defer cancel()
	err := o.RestoreReferences(restoreContext, latest.Shard)
	if err == nil {
		return nil
	}
	o.Store.Options.Logger.Warn("cannot restore the lost reference rows before the confirmation",
		"shard", latest.Shard, "error", err)
	return meta.ChangeFlags(ctx, o.Store,
		fmt.Sprintf(flagUnconfirmedShard, meta.FormatLostReferencesFlag(latest.Shard), latest.Shard))
}
