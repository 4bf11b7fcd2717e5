package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/verify"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const peerCheckRetryDelay = 100 * time.Millisecond

// checkWithPeers compares each replica that the first release has left with the others of its group.
// One that is outvoted makes the node rebuild its storage.
func (c *confirmer) checkWithPeers(ctx context.Context) {
	n := c.node
	for groups := c.rows.ListUncheckedGroups(); len(groups) > 0; groups = c.rows.ListUncheckedGroups() {
		for _, target := range c.topology.Targets {
			if target.Log == change.NoLog || !slices.Contains(groups, routing.LogGroup(target.Log)) {
				continue
			}
			err := verify.CompareWithPeers(ctx, c.topology, target.Log, n.self.Name)
			if outvoted, isOutvoted := errors.AsType[*verify.OutvotedError](err); isOutvoted {
				n.hasKnownFormats.Store(true) // The rows were read.
				n.failStorage(failure.New(failure.Corrupt, "the other replicas of %s differ from this one on key %s",
					target.Name, n.schema.FormatKey(outvoted.Key)))
				return
			}
			if err != nil {
				n.logger.Debug("could not compare a replica with its peers yet", "group", target.Name, "error", err)
				continue
			}
			c.rows.AcceptGroup(routing.LogGroup(target.Log))
		}
		if !wait.Sleep(ctx, peerCheckRetryDelay) {
			return
		}
	}
	if err := c.rows.FinishPeerChecks(); err != nil {
		n.failStorage(err)
	}
}

// checkComparedWithPeers returns an error while a replica waits for checkWithPeers.
func (c *confirmer) checkComparedWithPeers() error {
	if c.rows == nil {
		return nil
	}
	if groups := c.rows.ListUncheckedGroups(); len(groups) > 0 {
		return fmt.Errorf("the replica of %s is from the first release, and is being compared with its peers",
			routing.FormatGroup(groups[0]))
	}
	return nil
}
