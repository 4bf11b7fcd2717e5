package replication_test

import (
	"bytes"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func TestRemoteAttachmentOutlivesItsServer(t *testing.T) {
	t.Parallel()
	var server *replication.AttachmentServer
	c := startCluster(t, replicationtest.Options{NodeCount: 4, OnStart: func(node *replicationtest.Node) {
		if node.Name == "n3" {
			server = replication.NewAttachmentServer(node.Name, node.Server)
		}
	}})
	members, data := c.Nodes[:3], bytes.Repeat([]byte("attachment"), 100_000)
	members[2].Stop()
	published, withdraw := server.Publish(data)
	propose := func(key string) error {
		_, err := members[0].Group(testGroup).ProposeRemoteAttachment(t.Context(), []byte(key), published)
		return err
	}
	for _, key := range []string{"first", "retried"} {
		if err := propose(key); err != nil {
			t.Fatal(err)
		}
	}
	withdraw()
	if err := propose("withdrawn"); !failure.Is(err, failure.Unavailable) {
		t.Fatalf("the proposal of a withdrawn attachment returned %v, expected Unavailable", err)
	}
	c.Nodes[3].Stop()
	c.CutPower(nil, members[:2]...)
	for _, node := range members {
		node.Start()
	}
	c.requireConvergence(testGroup, members...)
	for _, node := range members {
		c.requireValue(node, "first", replicationtest.FormatAttachment(data))
		c.requireValue(node, "retried", replicationtest.FormatAttachment(data))
		c.requireValue(node, "withdrawn", "")
	}
}
