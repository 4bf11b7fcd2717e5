package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/placement"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	placementInterval = time.Second
	placementTimeout  = 10 * time.Second
)

func newReconciler(cluster *config.Config, pool *rpc.Pool, logger *slog.Logger) *placement.Reconciler {
	reconciler := &placement.Reconciler{Pool: pool, Logger: logger, ReplaceAfter: cluster.ReplaceAfter}
	for group, members := range cluster.GetInitialGroups() {
		reconciler.Groups = append(reconciler.Groups, placement.Group{ID: group, Role: string(config.GetGroupRole(group)), ReplicaCount: len(members)})
	}
	slices.SortFunc(reconciler.Groups, func(a, b placement.Group) int { return int(a.ID) - int(b.ID) })
	return reconciler
}

// RunPlacement moves replicas off leaving nodes and onto added ones, balances leaders and readers, and publishes the routes, until ctx ends.
func (s *Service) RunPlacement(ctx context.Context) {
	for wait.Sleep(ctx, placementInterval) {
		if err := s.reconcilePlacement(ctx); err != nil && !failure.IsTransient(err) && ctx.Err() == nil {
			s.logger.Warn("place replicas and readers", "error", err)
		}
	}
}

func (s *Service) reconcilePlacement(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, placementTimeout)
	defer cancel()
	outageErr := s.recordOutage(ctx)
	description, err := s.Describe(ctx, 0)
	wasLeading := s.isLeading
	if s.isLeading = err == nil; err != nil {
		return err
	}
	if !wasLeading {
		// A new leader measures before it balances, and meanwhile a handoff in progress renews its hold there.
		s.reconciler.Meters.Restore(description.State.Weights.Groups)
		s.readerMeters.Restore(description.State.Weights.Readers)
	}
	state, reports := description.State, s.fetchReaderLoads(ctx, description)
	return errors.Join(outageErr, s.recordLags(ctx, state, reports), s.placeReplicas(ctx, description),
		s.balanceReaders(ctx, state, reports), s.saveWeights(ctx, state.Weights))
}

func (s *Service) saveWeights(ctx context.Context, saved Weights) error {
	current := Weights{Groups: s.reconciler.Meters.GetWeights(), Readers: s.readerMeters.GetWeights()}
	if maps.Equal(current.Groups, saved.Groups) && maps.Equal(current.Readers, saved.Readers) {
		return nil
	}
	return s.Submit(ctx, Command{SetWeights: &current})
}

func (s *Service) placeReplicas(ctx context.Context, description Description) error {
	var nodes []placement.Node
	for _, record := range description.State.ListNodes(s.cluster) {
		health := description.Health[record.Name]
		nodes = append(nodes, placement.Node{
			Name: record.Name, Address: record.Address, Roles: record.ListRoleNames(), Host: record.Host, Zone: record.Zone,
			IsAlive: health.IsAlive() && health.HasReported, IsLeaving: record.IsDraining || health.Silence > s.cluster.ReplaceAfter,
		})
	}
	published, changed := description.State.ListGroups(s.cluster), map[uint32][]string{}
	for group, members := range s.reconciler.Reconcile(ctx, nodes) {
		if !slices.Equal(members, published[group]) {
			changed[group] = members
		}
	}
	if len(changed) == 0 {
		return nil
	}
	return s.Submit(ctx, Command{SetGroups: changed, Event: NewEvent("controller", "move replicas", fmt.Sprintf("%d groups changed", len(changed)))})
}
