package splitter

import (
	"context"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	claimInterval = 10 * time.Second
	// claimTimeout is the age from which another cluster's claim yields to the operator, who may have lost that cluster.
	claimTimeout = 3 * claimInterval
)

// renewClaimContinuously renews the claim on the source while this node coordinates a split.
func (s *Service) renewClaimContinuously(ctx context.Context) {
	for s.Hooks.RenewClaim != nil && wait.Sleep(ctx, claimInterval) {
		if intent := s.getState(); intent.IsStarted && intent.Leases[controller.CoordinatorLease].Node == s.NodeName {
			if err := s.renewClaim(ctx); err != nil && ctx.Err() == nil {
				s.Logger.Info("the claim on the source was not renewed", "error", err)
			}
		}
	}
}

func (s *Service) renewClaim(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, claimInterval)
	defer cancel()
	// A node that is cut off from the controller may have missed an abort.
	description, err := s.Controller.Describe(ctx, 0)
	if err != nil || !description.State.IsStarted {
		return err
	}
	// This cluster may have been replaced while it was down.
	if err := s.Hooks.CheckClaim(ctx, claimTimeout); failure.Is(err, failure.Refused) {
		return nil
	} else if err != nil {
		return err
	}
	return s.Hooks.RenewClaim(ctx)
}

// checkClaim keeps a cluster without a split from acting on the split that another cluster has claimed within maxAge.
func (s *Service) checkClaim(ctx context.Context, intent *controller.State, maxAge time.Duration) error {
	if s.Hooks.CheckClaim == nil || intent.IsStarted || intent.GetOperation() != nil {
		return nil
	}
	return s.checkClaimWithTimeout(ctx, maxAge)
}

func (s *Service) checkClaimWithTimeout(ctx context.Context, maxAge time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, claimInterval)
	defer cancel()
	return s.Hooks.CheckClaim(ctx, maxAge)
}
