package replication

import (
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
)

func TestBulkDelayIsBoundedByTheBatchSize(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var g Group
		g.isLeader.Store(true)
		g.hasLaggingFollower.Store(true)
		for byteCount, expected := range map[int]time.Duration{1 << 10: time.Second / 256, 256 << 10: time.Second, MaxCommandBytes: 2 * time.Second} {
			start := time.Now()
			if g.WaitForFollowers(t.Context(), byteCount); time.Since(start) != expected {
				t.Errorf("a batch of %d bytes waited for %v, expected %v", byteCount, time.Since(start), expected)
			}
		}
	})
}

func TestLeadershipReturnsUnderLoadOnlyToAWarmNode(t *testing.T) {
	const firstIndex = 100
	for name, test := range map[string]struct {
		groupCount, requestsPerSecond, followingTicks, slowSyncTicks int
		membershipIndex                                              uint64
		expected                                                     bool
	}{
		"idle":                       {groupCount: 1, followingTicks: preferenceTicks, expected: true},
		"idle with a slow disk":      {groupCount: 1, followingTicks: preferenceTicks, slowSyncTicks: 1},
		"busy and cold":              {groupCount: 8, requestsPerSecond: 5000, followingTicks: warmUpTicks - 1},
		"busy and warm":              {groupCount: 8, requestsPerSecond: 5000, followingTicks: warmUpTicks, expected: true},
		"busy with one group":        {groupCount: 1, requestsPerSecond: 5000, followingTicks: warmUpTicks},
		"busy with a new preference": {groupCount: 8, requestsPerSecond: 5000, followingTicks: preferenceTicks, membershipIndex: firstIndex + 1, expected: true},
	} {
		r := &replica{loop: &loop{replicas: map[uint32]*replica{}}, membership: membership{index: test.membershipIndex}, leadership: leadership{firstIndex: firstIndex}}
		for group := range test.groupCount {
			r.loop.replicas[uint32(group)] = r
		}
		// The load precedes a tick without requests, as in a short stall.
		r.loop.pacer.requestCount = test.requestsPerSecond / int(time.Second/tickInterval)
		r.loop.pacer.updateInterval(test.groupCount)
		r.loop.pacer.updateInterval(test.groupCount)
		preferred := &remoteMember{
			appliedIndex: 2 * firstIndex, caughtUpTicks: preferenceTicks, followingTicks: test.followingTicks, lag: memberLag{slowSyncTicks: test.slowSyncTicks},
		}
		if isReady := r.isReadyToLead(preferred); isReady != test.expected {
			t.Errorf("%s: isReadyToLead returned %v, expected %v", name, isReady, test.expected)
		}
	}
}
