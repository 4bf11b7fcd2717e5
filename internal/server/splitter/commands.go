package splitter

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/split/backfill"
)

const (
	// storeTimeout limits a command's request to a store.
	storeTimeout = 10 * time.Second
	pollInterval = 50 * time.Millisecond
)

// submit commits a command with its audit event, and brings this node's State up to date.
func (s *Service) submit(ctx context.Context, command controller.Command, principal, action, detail string) error {
	command.Event = controller.NewEvent(principal, action, detail)
	if err := s.Controller.Submit(ctx, command); err != nil {
		return err
	}
	_, err := s.Controller.Describe(ctx, 0)
	return err
}

// requireStarted returns the controller's current State, or Refused before `start`.
func (s *Service) requireStarted(ctx context.Context) (*controller.State, error) {
	description, err := s.Controller.Describe(ctx, 0)
	if err == nil && !description.State.IsStarted {
		err = failure.New(failure.Refused, "%s: run `tablesplit start`", reasonNotStarted)
	}
	return description.State, err
}

// runWhileValid runs action, and cancels it once validate refuses the controller's State. It then returns the error of validate.
func (s *Service) runWhileValid(ctx context.Context, validate func(*controller.State) error, action func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	isDone := make(chan struct{})
	group.Go(func() error {
		defer close(isDone)
		return action(ctx)
	})
	group.Go(func() error {
		for {
			state, changed := s.Controller.GetState()
			if err := validate(state); err != nil {
				return err
			}
			select {
			case <-changed:
			case <-isDone:
				return nil
			}
		}
	})
	return group.Wait()
}

// requireCoordinator is requireStarted, and redirects the operator's client unless this node coordinates the copy.
func (s *Service) requireCoordinator(ctx context.Context) (*controller.State, *backfill.Coordinator, error) {
	state, err := s.requireStarted(ctx)
	if err != nil {
		return nil, nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.coordinator == nil {
		redirect := failure.New(failure.NotLeader, "no splitter that coordinates the copy answers")
		redirect.Leader = s.Controller.ResolveAddress(state.Leases[controller.CoordinatorLease].Node)
		return nil, nil, redirect
	}
	return state, s.coordinator, nil
}

// findTargets returns the sinks that an operator's name stands for.
func (s *Service) findTargets(name string) ([]change.Target, error) {
	targets := slices.DeleteFunc(slices.Clone(s.Topology.Targets), func(target change.Target) bool {
		return target.Name != name && (name != "search" || !strings.HasPrefix(target.Name, "search/"))
	})
	if len(targets) == 0 {
		return nil, failure.New(failure.Invalid, "no sink is named %q: the sinks are search, total and shard/0 to shard/%d", name, s.Cluster.Shards-1)
	}
	return targets, nil
}

// forEachTarget runs action on all targets at once, and returns the first error with its target's name.
func forEachTarget(targets []change.Target, action func(change.Target) error) error {
	for i, err := range mapParallel(targets, action) {
		if err != nil {
			return fmt.Errorf("%s: %w", targets[i].Name, err)
		}
	}
	return nil
}

func (s *Service) servePause(ctx context.Context, principal string, request admin.PauseRequest) (admin.Empty, error) {
	if _, err := s.findTargets(request.Target); err != nil && request.Target != "copy" {
		return admin.Empty{}, err
	}
	action, targets := "pause", []string{request.Target}
	if !request.IsPaused {
		var err error
		action = "resume"
		if targets, err = s.listPauses(ctx, request.Target); err != nil {
			return admin.Empty{}, err
		}
	}
	for _, request.Target = range targets {
		if err := s.submit(ctx, controller.Command{Pause: &request}, principal, action, request.Target); err != nil {
			return admin.Empty{}, err
		}
	}
	s.waitForSplitters(ctx, func(*report) bool { return true })
	return admin.Empty{}, nil
}

// listPauses returns the names to resume so that target runs. The index can be paused as a whole and by partition.
func (s *Service) listPauses(ctx context.Context, target string) ([]string, error) {
	description, err := s.Controller.Describe(ctx, 0)
	if err != nil {
		return nil, err
	}
	names := []string{target}
	for _, paused := range description.State.Paused {
		switch {
		case paused == "search" && strings.HasPrefix(target, "search/"):
			return nil, failure.New(failure.Refused, "%s is paused with the whole index: run `tablesplit resume search`", target)
		case target == "search" && strings.HasPrefix(paused, "search/"):
			names = append(names, paused)
		}
	}
	return names, nil
}

func (s *Service) serveThrottle(ctx context.Context, principal string, rowsPerSecond int64) (admin.Empty, error) {
	if rowsPerSecond < 0 {
		return admin.Empty{}, failure.New(failure.Invalid, "the cap is %d rows/s, and must not be negative", rowsPerSecond)
	}
	return admin.Empty{}, s.submit(ctx, controller.Command{SetRowLimit: &rowsPerSecond}, principal, "throttle", fmt.Sprintf("%d rows/s", rowsPerSecond))
}

func (s *Service) serveAudit(ctx context.Context, _ string, _ admin.Empty) ([]admin.Event, error) {
	description, err := s.Controller.Describe(ctx, math.MaxInt32)
	return description.Events, err
}
