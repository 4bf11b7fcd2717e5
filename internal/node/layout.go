package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/admin"
	"github.com/tablesplit/tablesplit/internal/config"
	"github.com/tablesplit/tablesplit/internal/rpc"
	"github.com/tablesplit/tablesplit/internal/wait"
)

const (
	layoutTimeout    = time.Second
	layoutRetryDelay = 200 * time.Millisecond
)

// confirmLayout refuses a configuration whose schema or shard count is not the cluster's, which a new data directory cannot show.
// If no peer answers, the node starts, and stops later if the first peers that answer disagree.
func (n *node) confirmLayout() error {
	if isConfirmed, err := n.compareLayout(context.Background()); isConfirmed || err != nil {
		return err
	}
	n.startLoop(func(ctx context.Context) {
		for isConfirmed := false; !isConfirmed && wait.Sleep(ctx, layoutRetryDelay); {
			var err error
			if isConfirmed, err = n.compareLayout(ctx); err != nil {
				n.fail(err)
				return
			}
		}
	})
	return nil
}

// compareLayout asks the controller and source nodes of other hosts. It returns an error if some answer and none agrees.
func (n *node) compareLayout(ctx context.Context) (isConfirmed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, layoutTimeout)
	defer cancel()
	peers := slices.DeleteFunc(slices.Clone(n.cluster.Nodes), func(peer config.Node) bool {
		sharesHost := peer.Name == n.self.Name || peer.Host != "" && peer.Host == n.self.Host
		return sharesHost || !peer.HasRole(config.RoleController) && !peer.HasRole(config.RoleSource)
	})
	type answer struct{ peerName, layoutHash string }
	answers := make(chan answer, len(peers))
	for _, peer := range peers {
		go func() {
			// A peer that fails has an empty hash.
			description, _ := rpc.CallJSON[admin.NodeDescription](admin.Empty{}, func(body []byte) ([]byte, error) {
				return n.pool.Call(ctx, peer.Address, 0, admin.MethodDescribeNode, body)
			})
			answers <- answer{peer.Name, description.LayoutHash}
		}()
	}
	for range peers {
		switch next := <-answers; next.layoutHash {
		case n.cluster.HashLayout():
			return true, nil
		case "":
		default:
			err = fmt.Errorf("%s has another schema, shards, search_partitions or log_replicated_changes than node %s runs with: use that node's settings", n.cluster.Path, next.peerName)
		}
	}
	return false, err
}
