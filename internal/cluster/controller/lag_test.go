package controller

import (
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
)

func TestLagOutlivesItsReaderAndEndsWhenTheSinkCatchesUp(t *testing.T) {
	leases, origin := map[string]Lease{"reader/total": {Node: "a"}}, time.Unix(1000, 0)
	var starts LagStarts
	for index, step := range []struct {
		// lags is nil if the reader does not run.
		lags                           map[string]SinkLag
		expectedSearch, expectedShards time.Duration
	}{
		{map[string]SinkLag{"search/0": {Lag: time.Minute}, "shard/0": {Lag: time.Millisecond}}, time.Minute, 0},
		{nil, 2 * time.Minute, time.Second},
		{nil, 3 * time.Minute, time.Minute},
		{map[string]SinkLag{"search/0": {IsInherited: true}, "shard/0": {IsInherited: true}}, 4 * time.Minute, 2 * time.Minute},
		{map[string]SinkLag{"search/0": {Lag: 5 * time.Second}}, 5 * time.Second, 0},
		{map[string]SinkLag{}, 0, 0},
	} {
		now, reports := origin.Add(time.Duration(index)*time.Minute), map[string]map[string]ReaderLoad{}
		if step.lags != nil {
			reports["a"] = map[string]ReaderLoad{"reader/total": {Lags: step.lags}}
		}
		starts = starts.update(leases, reports, now)
		if lags := starts.ComputeLags(now); lags.FindMax("search") != step.expectedSearch || lags.FindMax("shard/0") != step.expectedShards {
			t.Fatalf("after step %d the lags are %v", index, lags)
		}
	}
}

func TestLagGrowsWhileTheControllerIsUnreachable(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		client, state := newTestClient(t), &State{Revision: 1}
		state.IsStarted = true
		if err := client.acceptState(state); err != nil {
			t.Fatal(err)
		}
		for _, expected := range []time.Duration{0, time.Minute, 2 * time.Minute} {
			if lag := client.ComputeLags().FindMax("search"); lag != expected {
				t.Fatalf("the lag is %s, expected %s", lag, expected)
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestLagGrowsUntilAnAbortHasEmptiedTheSinks(t *testing.T) {
	origin := time.Unix(1000, 0)
	state := &State{LagStarts: LagStarts{"search/0": origin.Add(-time.Minute)}}
	state.Operations = []lifecycle.Operation{{Kind: lifecycle.KindAbort, IsDecided: true}}
	state.LagStarts = state.computeLagStarts(nil, origin)
	now := origin.Add(time.Minute)
	if lags := state.computeLagStarts(nil, now).ComputeLags(now); lags.FindMax("search") != 2*time.Minute || lags.FindMax("shard/0") != time.Minute {
		t.Fatalf("the lags are %v a minute after the decision", lags)
	}
	state.Operations = nil
	if starts := state.computeLagStarts(nil, now); len(starts) > 0 {
		t.Fatalf("the starts are %v after the abort, expected none", starts)
	}
}
