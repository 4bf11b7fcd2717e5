package splitter

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
)

const (
	reasonNotStarted = "the split is not started"
	// handoffTimeout limits a handoff, which continues if the operator disconnects.
	handoffTimeout = time.Minute
	// tableCheckTimeout is added for each further table of a group, in each shard and for each check of the source.
	tableCheckTimeout, sourceCheckCount = 200 * time.Millisecond, 4
)

func (s *Service) serveHandoff(ctx context.Context, principal string, request admin.HandoffRequest) (admin.HandoffResult, error) {
	result := admin.HandoffResult{DryRun: request.DryRun, Moved: []int{}}
	state, err := s.requireStarted(ctx)
	notifiesController := err == nil && !request.DryRun
	if failure.IsTransient(err) && !request.ToShards && s.getState().IsStarted {
		// A rollback is the way out of trouble, and needs nothing from the controller.
		s.Logger.Warn("rolling back without the controller, so without an audit event", "principal", principal, "error", err)
		state, err = s.getState(), nil
	}
	if err == nil {
		err = s.checkIntent(state, request)
	}
	if err != nil {
		return result, err
	}
	if err := s.checkHandoffQueries(ctx, request); err != nil {
		return result, err
	}
	memberCount := len(s.Cluster.ListGroupMembers())
	if request.ToShards && memberCount > 0 {
		if state, err = s.prepareCutover(ctx, request); err != nil {
			return result, err
		}
	}
	timeout := handoffTimeout + time.Duration(memberCount*(s.Cluster.Shards+sourceCheckCount))*tableCheckTimeout
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	if notifiesController {
		defer s.Controller.HoldBalancing(ctx)()
	}
	if s.Hooks.BeforeHandoff != nil {
		s.Hooks.BeforeHandoff(ctx)
	}
	outcome, err := handoff.Run(ctx, s.Topology.WithGeneration(state.SplitGeneration), handoff.Request{
		Shards: request.Shards, ToShards: request.ToShards, DryRun: request.DryRun, CommandGeneration: state.LastGeneration,
		RelaxConstraints: request.RelaxConstraints, MayHoldWrites: s.Cluster.PostgreSQL != nil,
		CheckReverseStreams: func(ctx context.Context, shards []int) error {
			return s.waitForReverseStreams(ctx, shards, request.ToShards)
		},
	})
	result.MaxStallSeconds = outcome.MaxStall.Seconds()
	for _, shard := range outcome.Shards {
		if shard.IsMoved {
			result.Moved = append(result.Moved, shard.Shard)
		}
	}
	if ends := outcome.StepEnds; outcome.MaxStall > 0 {
		s.Logger.Info("the handoff's steps", "fenced", ends[0], "confirmed", ends[1], "released", ends[2], "opened", ends[3])
	}
	if notifiesController {
		s.auditHandoff(ctx, principal, request, result, err)
	}
	if failure.IsTransient(err) {
		// handoff.Run has retried already, and each further attempt would stall writes again.
		err = failure.New(failure.Refused, "%v; this command moved %s: see `tablesplit status`, and repeat it", err, admin.DescribeShards(result.Moved))
	}
	return result, err
}

// prepareCutover runs Hooks.PrepareCutover for as long as the operator waits, and returns the State from after that.
func (s *Service) prepareCutover(ctx context.Context, request admin.HandoffRequest) (*controller.State, error) {
	err := s.Hooks.PrepareCutover(ctx, handoff.Request{DryRun: request.DryRun, RelaxConstraints: request.RelaxConstraints})
	if err != nil {
		return nil, failure.New(failure.Refused, "%v", err)
	}
	state, err := s.requireStarted(ctx)
	if err != nil {
		return nil, err
	}
	return state, s.checkIntent(state, request)
}

// auditHandoff only logs a failure to record the event, because the handoff stands either way.
func (s *Service) auditHandoff(ctx context.Context, principal string, request admin.HandoffRequest, result admin.HandoffResult, handoffErr error) {
	action := "rollback"
	if request.ToShards {
		action = "cutover"
	}
	detail := fmt.Sprintf("moved %s; longest stall %.0f ms", admin.DescribeShards(result.Moved), 1000*result.MaxStallSeconds)
	if handoffErr != nil {
		detail += "; failed: " + handoffErr.Error()
	}
	if err := s.Controller.Submit(ctx, controller.Command{Event: controller.NewEvent(principal, action, detail)}); err != nil {
		s.Logger.Warn("the audit event was not recorded", "principal", principal, "action", action, "detail", detail, "error", err)
	}
}

// checkIntent returns Refused if the controller's State rules the handoff out.
func (s *Service) checkIntent(state *controller.State, request admin.HandoffRequest) error {
	switch {
	case !state.IsStarted:
		return failure.New(failure.Refused, reasonNotStarted)
	case !request.ToShards && state.IsFinished:
		return failure.New(failure.Refused, "the split is finished")
	case !request.ToShards && state.MayTotalDiffer():
		// The total table's rows would become the reference, and the next repair would overwrite the shards' rows.
		return failure.New(failure.Refused,
			"the last verify found differences that a rollback would make permanent: run `tablesplit verify --repair`")
	case request.ToShards && state.GetOperation() != nil:
		return state.CheckIdle()
	case request.ToShards && state.IsVerifying():
		return failure.New(failure.Refused, "a cutover needs a passed verify: run `tablesplit wait --until ready`")
	case request.ToShards && state.LastVerify == nil:
		return failure.New(failure.Refused, "a cutover needs a passed `tablesplit verify`")
	case request.ToShards && !state.IsVerified():
		return failure.New(failure.Refused, "the last verify found differences: run `tablesplit verify --repair`")
	}
	// The new owners must be following, and so must the total table after a cutover: it is the way back.
	return refusePaused(state, slices.DeleteFunc(slices.Clone(s.Topology.Targets), func(target change.Target) bool {
		isNewOwner := request.ToShards && target.Log >= 0 && (len(request.Shards) == 0 || slices.Contains(request.Shards, int(target.Log)))
		return !isNewOwner && target.Log != change.TotalLog
	}))
}

// assessHandoff says whether a cutover or rollback of all remaining shards would be allowed now.
func (s *Service) assessHandoff(ctx context.Context, o *observation, status *admin.Status, toShards bool) admin.Safety {
	switch cutOverCount := countCutOver(status); {
	case toShards && cutOverCount == len(status.Shards):
		return admin.Safety{Reason: "every shard is cut over"}
	case hasUnknownWriteSide(status):
		return admin.Safety{Reason: "neither table of a shard answers"}
	case !toShards && cutOverCount == 0:
		return admin.Safety{Reason: "no shard is cut over"}
	case toShards && o.controllerErr != nil:
		return admin.Safety{Reason: "the controller does not answer"}
	case toShards && status.Phase == admin.PhaseCopying && !o.State.IsVerified():
		return admin.Safety{Reason: "the copy is not complete"}
	}
	err := s.checkIntent(o.State, admin.HandoffRequest{ToShards: toShards})
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		request := handoff.Request{ToShards: toShards, IsPoll: true, CommandGeneration: o.State.LastGeneration}
		request.CheckReverseStreams = func(_ context.Context, shards []int) error {
			return findReaders(o.State, o.reports).checkReverseStreams(shards, toShards)
		}
		err = handoff.Check(ctx, s.Topology.WithGeneration(o.State.SplitGeneration), request)
	}
	if err == nil && toShards {
		err = checkQueries(status.Queries)
	}
	if err != nil {
		return admin.Safety{Reason: err.Error()}
	}
	return admin.Safety{IsSafe: true}
}
