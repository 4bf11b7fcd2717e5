package replication

import (
	"context"
	"sync"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/system/admission"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// The test is not parallel, because it installs the process's admission controller.
func TestCatchUpYieldsToSlowRequestsUnlessCommitsNeedIt(t *testing.T) {
	const entryCount, oldCommit, attemptsPerSecond = 100, 50, 1000
	for name, test := range map[string]struct {
		low, maxBytes             uint64
		latency                   time.Duration
		hasQuorum, expectsRefusal bool
	}{
		"backlog beside slow requests": {1, maxMessageBytes, time.Second, true, true},
		"backlog beside fast requests": {1, maxMessageBytes, time.Millisecond, true, false},
		"backlog without a quorum":     {1, maxMessageBytes, time.Second, false, false},
		"recent entries":               {oldCommit + 1, maxMessageBytes, time.Second, true, false},
		"entries to apply":             {1, maxApplyingBytes, time.Second, true, false},
	} {
		r := &replica{
			state: raft.StateLeader, log: &groupLog{firstIndex: 1}, loop: &loop{}, dispatchedIndex: entryCount,
			others: []*remoteMember{{}, {}}, membership: membership{members: make([]Member, 3)},
		}
		for index := range uint64(entryCount) {
			entry := newEntry(index+1, 1, pb.EntryNormal, make([]byte, maxMessageBytes/10))
			if err := r.log.appendEntry(entry, 0); err != nil {
				t.Fatal(err)
			}
			r.log.cacheEntries([]*pb.Entry{entry})
		}
		for i := range r.leadership.recentCommits {
			r.leadership.recentCommits[i] = oldCommit + uint64(i)
		}
		if test.hasQuorum {
			r.others[0].caughtUpTicks = 1
		}
		bubble.Test(t, func(t *testing.T) {
			var goroutines sync.WaitGroup
			defer goroutines.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			controller := admission.NewController(admission.Options{SlotCount: 1})
			admission.Install(controller)
			defer admission.Install(nil)
			goroutines.Go(func() { controller.Run(ctx) })
			sentCount := 0
			for range attemptsPerSecond {
				admission.ObserveRequest(test.latency)
				if _, err := (raftStorage{r}).Entries(test.low, entryCount+1, test.maxBytes); err == nil {
					sentCount++
				}
				wait.Sleep(ctx, time.Second/attemptsPerSecond)
			}
			// The first interval is unlimited, and the least rate is about 30 messages a second.
			if isThrottled := sentCount > 70 && sentCount < 200; test.expectsRefusal && !isThrottled ||
				!test.expectsRefusal && sentCount != attemptsPerSecond {
				t.Errorf("%s: %d of %d messages were admitted", name, sentCount, attemptsPerSecond)
			}
		})
	}
}
