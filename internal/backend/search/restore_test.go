package search

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// localDonor is a replication.Donor whose rounds have time for one file. It counts how often each is sent.
type localDonor struct {
	replication.Export
	sendCounts map[string]int
}

func (localDonor) NodeName() string { return "donor" }

func (localDonor) RoundDuration() time.Duration { return 0 }

func (localDonor) ReadSummary(context.Context, uint64) ([]byte, uint64, error) {
	return nil, 0, failure.New(failure.Truncated, "the index has no summaries")
}

func (d localDonor) Fetch(ctx context.Context, request []byte, receive func([]byte) error) error {
	if len(request) > 0 {
		d.sendCounts[string(request)]++
	}
	return d.Serve(ctx, request, func(item []byte) error { return receive(bytes.Clone(item)) })
}

func TestRestoreFollowsAChangingDonorAndResumesAfterPowerLosses(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			donor := newModelTest(t, seed, 3000, smallLimits)
			requireNoError(
				t,
				donor.commitEntry(donor.encodeChunk(change.KeyRange{}, donor.listOwnerRows(change.KeyRange{}.Contains))))
			for range 100 {
				donor.writeRows()
			}
			receiver := newTestReplica(t, Options{Schema: donor.table, ShardCount: 3}, smallLimits)
			requireNoError(t, receiver.streamRows([]change.Row{donor.drawRow(donor.keyCount)}))
			sendCounts, roundCount := map[string]int{}, 0
			for ; roundCount == 0 || receiver.IsPartial(); roundCount++ {
				if roundCount%4 == 3 {
					donor.writeRows()
				}
				donor.waitUntilIdle()
				opened, err := donor.OpenExport()
				requireNoError(t, err)
				requireNoError(t, receiver.RunRestoreRound(t.Context(), localDonor{opened, sendCounts}))
				requireNoError(t, opened.Close())
				if receiver.IsPartial() && receiver.checkRestored() == nil {
					t.Fatal("the partial replica would answer a query")
				}
				if donor.IntN(3) == 0 {
					receiver.log = nil
					receiver.options.FS = receiver.options.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
					receiver.releaseResources()
					requireNoError(t, receiver.open())
				}
			}
			assertEqualRows(t, receiver.listRows(), donor.listRows())
			if roundCount < 3 || receiver.DurableIndex() != donor.AppliedIndex() {
				t.Fatalf("the durable index is %d after %d rounds; expected %d after several",
					receiver.DurableIndex(), roundCount, donor.AppliedIndex())
			}
			for request, count := range sendCounts {
				if count > 1 {
					t.Fatalf("file %x was sent %d times", request, count)
				}
			}
		})
	}
}
