package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/harness/bubble"
)

// newTestClient has a configuration in which node old, the only initial member of every group, was replaced by node new.
func newTestClient(t *testing.T) *Client {
	cluster := &config.Config{Nodes: []config.Node{{Name: "new", Address: "configured", Roles: config.Roles}}, InitialGroups: map[string]config.NameList{}}
	for _, group := range cluster.ListGroups() {
		cluster.InitialGroups[routing.FormatGroup(group)] = []string{"old"}
	}
	client, err := NewClient(cluster, nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	return client
}

func TestMovedGroupsHaveRoutesBeforeTheFirstState(t *testing.T) {
	router := newTestClient(t).Router()
	for _, group := range []uint32{routing.ControllerGroup, routing.TotalGroup} {
		if replicas := router.Replicas(group); !slices.Equal(replicas, []routing.Replica{{Name: "new", Address: "configured"}}) {
			t.Errorf("%s has the replicas %v", routing.FormatGroup(group), replicas)
		}
	}
}

func TestRecordedControllerAddressWinsOnlyAfterTheTimeout(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		client := newTestClient(t)
		state := &State{
			Revision: 7, Groups: map[uint32][]string{routing.ControllerGroup: {"new"}},
			Nodes: map[string]NodeRecord{"new": {Node: config.Node{Name: "new", Address: "recorded"}}},
		}
		for _, expected := range []string{"configured", "recorded"} {
			if err := client.acceptState(state); client.ResolveAddress("new") != expected {
				t.Fatalf("the address is %q with error %v, expected %q", client.ResolveAddress("new"), err, expected)
			}
			time.Sleep(registrationTimeout)
		}
	})
}
