package controller

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

func TestVersionWaitsForEachNodeThatMayRunAnOlderRelease(t *testing.T) {
	node, newest := config.Node{Name: "a"}, clusterversion.Newest
	hasRun, removed := map[string]NodeRecord{"a": {Node: node}}, map[string]NodeRecord{"a": {Node: node, IsRemoved: true}}
	drained := map[string]NodeRecord{"a": {Node: node, IsDraining: true}}
	for name, test := range map[string]struct {
		records    map[string]NodeRecord
		health     NodeHealth
		isOutdated bool
	}{
		"upgraded":                  {hasRun, NodeHealth{SupportedVersion: newest}, false},
		"older release":             {hasRun, NodeHealth{HasReported: true, SupportedVersion: clusterversion.Oldest}, true},
		"down":                      {hasRun, NodeHealth{SupportedVersion: newest, Silence: nodeTimeout}, true},
		"stopping":                  {hasRun, NodeHealth{SupportedVersion: newest, IsStopping: true}, true},
		"drained and down":          {drained, NodeHealth{Silence: nodeTimeout}, false},
		"drained and running":       {drained, NodeHealth{HasReported: true, SupportedVersion: clusterversion.Oldest}, true},
		"removed":                   {removed, NodeHealth{Silence: nodeTimeout}, false},
		"unknown to the controller": {nil, NodeHealth{}, true},
		"never started":             {nil, NodeHealth{Silence: nodeTimeout}, false},
	} {
		description := Description{State: &State{Nodes: test.records}, Health: map[string]NodeHealth{"a": test.health}}
		if outdated := description.ListOutdatedNodes(&config.Config{Nodes: []config.Node{node}}); len(outdated) > 0 != test.isOutdated {
			t.Errorf("%s: the outdated nodes are %v", name, outdated)
		}
	}
}

func TestVersions4And5VoidTheVerifyOfABuiltInSplitOnce(t *testing.T) {
	testVersionVoidsTheVerifyOnce(t, clusterversion.V4)
	testVersionVoidsTheVerifyOnce(t, clusterversion.V5)
}

func testVersionVoidsTheVerifyOnce(t *testing.T, version clusterversion.Version) {
	for _, isBuiltIn := range []bool{true, false} {
		state := &State{ClusterVersion: version - 1}
		state.IsStarted, state.LastVerify = true, &admin.VerifySummary{HasPassed: true}
		applyCommand := func(command Command) {
			var err error
			if state, err = command.apply(state); err != nil {
				t.Fatal(err)
			}
		}
		raise := Command{RaiseClusterVersion: version, HasBuiltInTables: isBuiltIn}
		applyCommand(raise)
		if state.IsVerified() == isBuiltIn || state.MayLackCopiedRows != isBuiltIn {
			t.Fatalf("the intent is %+v after the upgrade; the tables are built in: %t", state.Intent, isBuiltIn)
		}
		passed := admin.VerifySummary{HasPassed: true}
		applyCommand(Command{RecordVerify: &VerifyRecord{Generation: state.Generation, Summary: passed}})
		applyCommand(raise)
		if !state.IsVerified() || state.MayLackCopiedRows {
			t.Fatalf("the intent is %+v after a new verify, expected it to count", state.Intent)
		}
	}
}
