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
		"first release":             {hasRun, NodeHealth{HasReported: true}, true},
		"down":                      {hasRun, NodeHealth{SupportedVersion: newest, Silence: nodeTimeout}, true},
		"stopping":                  {hasRun, NodeHealth{SupportedVersion: newest, IsStopping: true}, true},
		"drained and down":          {drained, NodeHealth{Silence: nodeTimeout}, false},
		"drained and running":       {drained, NodeHealth{HasReported: true}, true},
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

func TestVersionWaitsForADrainedGatewayOfPostgreSQL(t *testing.T) {
	node := config.Node{Name: "a", Roles: []config.Role{config.RoleGateway}}
	description := Description{
		State:  &State{Nodes: map[string]NodeRecord{"a": {Node: node, IsDraining: true}}},
		Health: map[string]NodeHealth{"a": {Silence: nodeTimeout}},
	}
	if len(description.ListOutdatedNodes(&config.Config{Nodes: []config.Node{node}, PostgreSQL: &config.PostgreSQL{}})) == 0 {
		t.Fatal("the version rises, although the silent gateway may still write in the earlier format")
	}
}
