package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	layoutTimeout    = time.Second
	layoutRetryDelay = 200 * time.Millisecond
)

// confirmLayout refuses a configuration whose schema or shard count is not the cluster's, which a new data directory
// cannot show. Such a node opens no port until a node of another host agrees. Controller and source nodes start
// anyway, because a new cluster begins with them. Until one agrees they give the schema to no client, and they have no
// quorum, since each connection compares the layouts too.
func (n *node) confirmLayout() error {
	if isConfirmed, err := n.compareLayout(n.ctx); isConfirmed || err != nil {
		return err
	}
	if !n.isInitial() && !n.hasIdentity() {
		n.logger.Warn("the node serves nothing until another one confirms its schema")
		return n.waitForLayout(n.ctx)
	}
	n.startLoop(func(ctx context.Context) {
		if err := n.waitForLayout(ctx); err != nil && ctx.Err() == nil {
			n.fail(err)
		}
	})
	return nil
}

// isInitial reports whether a new cluster begins with this node.
func (n *node) isInitial() bool {
	return n.self.HasRole(config.RoleController) || n.self.HasRole(config.RoleSource)
}

func (n *node) waitForLayout(ctx context.Context) error {
	for wait.Sleep(ctx, layoutRetryDelay) {
		if isConfirmed, err := n.compareLayout(ctx); isConfirmed || err != nil {
			return err
		}
	}
	return fmt.Errorf("no other node has confirmed the schema: %w", ctx.Err())
}

// compareLayout asks the nodes of other hosts. It returns an error if some answer and none agrees.
func (n *node) compareLayout(ctx context.Context) (isConfirmed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, layoutTimeout)
	defer cancel()
	token, err := n.cluster.ReadNodeToken()
	if err != nil {
		return false, err
	}
	// The node's own pool would not connect to a node that disagrees.
	pool := rpc.NewPool(rpc.PoolOptions{Caller: n.self.Name, Token: token, TLS: n.tls})
	defer pool.Close()
	peers := slices.DeleteFunc(slices.Clone(n.cluster.Nodes), func(peer config.Node) bool {
		return peer.Name == n.self.Name || peer.Host != "" && peer.Host == n.self.Host
	})
	type answer struct{ peerName, layoutHash string }
	answers := make(chan answer, len(peers))
	for _, peer := range peers {
		go func() {
			// A peer that fails has an empty hash.
			description, _ := rpc.CallJSON[admin.NodeDescription](admin.Empty{}, func(body []byte) ([]byte, error) {
				return pool.Call(ctx, peer.Address, 0, admin.MethodDescribeNode, body)
			})
			answers <- answer{peer.Name, description.LayoutHash}
		}()
	}
	isConfirmed = len(peers) == 0
	for i := 0; i < len(peers) && !isConfirmed; i++ {
		next := <-answers
		if isConfirmed = next.layoutHash == n.cluster.HashLayout(); !isConfirmed && next.layoutHash != "" {
			err = fmt.Errorf("%s has another schema, shards, search_partitions or log_replicated_changes than node %s "+
				"runs with: use that node's settings", n.cluster.Path, next.peerName)
		}
	}
	if !isConfirmed {
		return false, err
	}
	n.isLayoutConfirmed.Store(true)
	return true, nil
}
