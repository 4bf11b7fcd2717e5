package rowstore

import (
	"context"
	"crypto/rand"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// pacingLeader is the consensus of a leader that records how many bytes waited for the followers before a proposal.
type pacingLeader struct {
	followerGroup
	waitedBytes, waitedBytesAtProposal int
}

func (g *pacingLeader) CheckLeader() error { return nil }

func (g *pacingLeader) WaitForFollowers(_ context.Context, byteCount int) { g.waitedBytes += byteCount }

func (g *pacingLeader) ProposeAsync(_ []byte, done func([]byte, error)) {
	g.waitedBytesAtProposal = g.waitedBytes
	done(nil, nil)
}

func TestOnlyBatchesWaitForFollowers(t *testing.T) {
	t.Parallel()
	replica, leader := startReplica(t, change.TotalLog), &pacingLeader{}
	replica.engine.stop()
	replica.engine.workers.Wait()
	replica.group = leader
	key, value := newKey(0, 1), newValue("details")
	replica.serveWrite(wire.Marshal(&change.Write{Operation: change.OperationPut, Key: key, Value: value}), func(_ []byte, err error) { requireNoError(t, err) })
	batch := wire.Marshal(&change.WriteBatch{Rows: []change.Row{{Key: key, Value: value}}})
	_, err := replica.serveWriteBatch(t.Context(), batch)
	if requireNoError(t, err); leader.waitedBytesAtProposal != len(batch) {
		t.Fatalf("%d bytes waited before the proposal, expected the batch's %d", leader.waitedBytesAtProposal, len(batch))
	}
}

func TestHeldShardLogCanUseTheWholeLimitOfItsNode(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t)
	options.FS, options.LogByteLimit = vfs.NewMem(), testShardCount<<20
	replica := openReplica(t, options, 0)
	defer replica.stop()
	hold := number(0)
	replica.mustApply(newEntry(commandHold, &hold))
	requireNoError(t, replica.supervisor.truncateLog())
	log, value := replica.view.Load().log, make([]byte, 1<<10)
	for position := range uint64(2 * options.LogByteLimit >> 10) {
		_, _ = rand.Read(value)
		if log.Append(&change.Record{Position: position + 1, Kind: change.RecordPut, Key: newKey(0, 1), Value: value}); position%1024 == 0 {
			requireNoError(t, log.Sync())
		}
	}
	requireNoError(t, log.Sync())
	if _, byteCount := log.GetExtent(); byteCount < options.LogByteLimit*3/4 || byteCount > options.LogByteLimit {
		t.Fatalf("the log has %d bytes, expected a little under %d", byteCount, options.LogByteLimit)
	}
}
