package controller

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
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
