package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/backend/search"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/integrity"
	"github.com/tablesplit/tablesplit/internal/cluster/replication"
)

const peerStatusTimeout = time.Second

// ErrRestart means that the node recovers from its failure in a new process. A store that has failed cannot be closed.
var ErrRestart = errors.New("the node restarts")

// storageError is an error from a store. Only such an error can mean that the node's files are damaged.
type storageError struct{ error }

func (e storageError) Unwrap() error { return e.error }

func (n *node) failStorage(err error) { n.fail(storageError{err}) }

func (n *node) getQuarantine() integrity.Quarantine {
	return integrity.Quarantine{DataDirectory: n.directory, StoreNames: []string{"raft", "rows", "index", "controller"}}
}

// startStorage waits for disk space, replaces damaged storage, and starts the replicas.
func (n *node) startStorage() error {
	if !hasRowStore(n.self) && !n.hasBuiltInIndex() && !n.self.HasRole(config.RoleController) {
		return nil
	}
	rebuild := &integrity.Rebuild{
		Quarantine: n.getQuarantine(), NodeName: n.self.Name, FetchStatuses: n.fetchPeerStatuses, Logger: n.logger,
		Groups: slices.DeleteFunc(n.cluster.ListGroups(), func(group uint32) bool {
			return !n.self.HasRole(config.GetGroupRole(group))
		}),
	}
	if err := integrity.WaitForSpace(n.ctx, vfs.Default, n.directory, n.reclaimSpace, n.logger); err != nil {
		return err
	}
	if err := rebuild.Quarantine.WatchCrashes(); err != nil {
		return err
	}
	if err := rebuild.Start(n.ctx); err != nil {
		return err
	}
	if err := n.startReplicas(); err != nil {
		return storageError{err}
	}
	n.startLoop(func(ctx context.Context) {
		if err := rebuild.Finish(ctx); err != nil && ctx.Err() == nil {
			n.logger.Warn("could not delete the damaged copy of the storage", "error", err)
		}
	})
	n.hasKnownFormats.Store(true)
	return nil
}

func (n *node) reclaimSpace() error {
	// Damaged storage may have lost only its manifest, and may be the last copy.
	if !n.hasBuiltInIndex() || n.getQuarantine().IsMarked() {
		return nil
	}
	return search.ReclaimSpace(n.newIndexOptions(vfs.Default))
}

// fetchPeerStatuses returns the replicas of the nodes that share a role with this one.
func (n *node) fetchPeerStatuses(ctx context.Context) []replication.GroupStatus {
	ctx, cancel := context.WithTimeout(ctx, peerStatusTimeout)
	defer cancel()
	state, _ := n.controller.GetState()
	peers := state.ListNodes(n.cluster)
	results := make([][]replication.GroupStatus, len(peers))
	var requests sync.WaitGroup
	// For the next call, the controller adds the nodes that this node's configuration lacks. It may have no quorum.
	requests.Go(func() { _, _ = n.controller.Describe(ctx, 0) })
	for i, peer := range peers {
		if slices.ContainsFunc(peer.Roles, n.self.HasRole) {
			// A node that fails has no statuses.
			requests.Go(func() { results[i], _ = replication.FetchStatus(ctx, n.pool, peer.Address) })
		}
	}
	requests.Wait()
	return slices.Concat(results...)
}

// handleFailure returns the result of Run for a node that has stopped with cause.
func (n *node) handleFailure(ctx context.Context, cause error) error {
	if cause == nil || ctx.Err() != nil && errors.Is(cause, context.Canceled) {
		return nil
	}
	n.logger.Error("the node stops", "error", cause)
	_, isFromStore := errors.AsType[storageError](cause)
	switch {
	case integrity.IsDiskFull(cause), errors.Is(cause, search.ErrReadPanicked):
	// A file of the first release that does not open may be intact, and would then fail on every replica.
	case isFromStore && integrity.IsDamage(cause) && n.hasKnownFormats.Load():
		if err := n.getQuarantine().MarkDamaged(cause); err != nil && !integrity.IsDiskFull(err) {
			return errors.Join(cause, err)
		}
	default:
		return cause
	}
	if ctx.Err() != nil {
		return cause
	}
	return fmt.Errorf("%w: %w", ErrRestart, cause)
}
