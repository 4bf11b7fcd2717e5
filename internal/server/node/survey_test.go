package node

import (
	"fmt"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
)

func TestOldDiskWithoutAControllerWaitsWhileItsGroupMayHaveMoved(t *testing.T) {
	own := replication.GroupStatus{Group: routing.TotalGroup, Node: "source-0", LastIndex: 10}
	survey := nodeSurvey{cluster: &config.Config{}, state: &controller.State{}, statuses: map[string][]replication.GroupStatus{}}
	for index := range 6 {
		name := fmt.Sprint("source-", index)
		survey.cluster.Nodes = append(survey.cluster.Nodes, config.Node{Name: name, Roles: []config.Role{config.RoleSource}})
		if index < config.ReplicaCount {
			own.Members = append(own.Members, replication.Member{Node: name})
		}
	}
	survey.statuses["source-3"] = nil
	if survey.checkPlacement(own) == nil {
		t.Fatal("the replica may campaign, although two silent nodes can be a majority of its group")
	}
	survey.statuses["source-4"] = nil
	if err := survey.checkPlacement(own); err != nil {
		t.Fatalf("got error %v with one silent node, expected none", err)
	}
}
