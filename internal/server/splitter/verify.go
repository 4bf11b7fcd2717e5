package splitter

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/split/verify"
)

func (s *Service) serveVerify(ctx context.Context, request rpc.Request, send func([]byte) error) ([]byte, error) {
	return rpc.ServeJSON(func(ctx context.Context, principal string, request admin.VerifyRequest) (admin.VerifyResult, error) {
		return s.runVerify(ctx, principal, request, func(progress verify.Progress) {
			if item, err := json.Marshal(admin.VerifyProgress{Fraction: progress.Fraction, RowCount: progress.RowCount}); err == nil {
				// A failed send means that the caller is gone, which also ends ctx.
				_ = send(item)
			}
		})
	})(ctx, request)
}

func (s *Service) runVerify(ctx context.Context, principal string, request admin.VerifyRequest, onProgress func(verify.Progress)) (admin.VerifyResult, error) {
	// A recovery that is over must void the verify before this one, and not this one.
	s.supervisor.Settle(ctx)
	state, coordinator, err := s.requireCoordinator(ctx)
	if err != nil {
		return admin.VerifyResult{}, err
	}
	if err := refusePaused(state, s.Topology.Targets); err != nil {
		return admin.VerifyResult{}, err
	}
	s.verification.commandCount.Add(1)
	defer s.verification.commandCount.Add(-1)
	var report verify.Report
	err = s.runWhileValid(ctx, func(current *controller.State) error { return current.CheckGeneration(state.Generation) }, func(ctx context.Context) (err error) {
		report, err = verify.Run(ctx, verify.Options{
			Topology: s.Topology.WithGeneration(state.SplitGeneration), Repair: request.Repair,
			Execute: s.tasks.executeVerify, Pacer: coordinator.GetPacer(), OnProgress: onProgress,
		})
		if err != nil && ctx.Err() == nil {
			// verify.Run has retried already, so the client must not.
			return failure.New(failure.Refused, "verify could not read every copy: %v", err)
		}
		return err
	})
	if err != nil {
		return admin.VerifyResult{}, err
	}
	result := admin.VerifyResult{
		VerifySummary: s.summarizeReport(report), Differences: s.convertDifferences(report.Differences),
		SavedRowCount: report.SavedCount, SavedWrites: report.SavedLocations,
	}
	record := &controller.VerifyRecord{Generation: state.Generation, Summary: result.VerifySummary}
	detail := describeSummary(result.VerifySummary)
	blocksRollback := report.HasTotalDifference && !showsLostCopiedRows(state, &report.Findings)
	command := controller.Command{RecordVerify: record, SetTotalDifference: &blocksRollback}
	return result, s.submit(ctx, command, principal, "verify", detail)
}

// showsLostCopiedRows reports whether the split ran on a release that could lose a shard's rows, and every listed
// difference is a row that a write side lacks. A rollback is then how the shards get those rows back.
// A row that only the total table has may instead be a delete which that table has lost.
func showsLostCopiedRows(state *controller.State, findings *verify.Findings) bool {
	isInIndex := map[string]bool{}
	var lastKey string
	for _, difference := range findings.Differences {
		if difference.IsRepaired || difference.IsWriteSide {
			continue
		} else if difference.Kind != verify.KindExtra {
			return false
		}
		lastKey = string(difference.Key)
		isInIndex[lastKey] = isInIndex[lastKey] || strings.HasPrefix(difference.Target, "search/")
	}
	if findings.DifferenceCount > int64(len(findings.Differences)) {
		delete(isInIndex, lastKey) // The list may end among that key's differences.
	}
	return state.MayLackCopiedRows && !slices.Contains(slices.Collect(maps.Values(isInIndex)), false)
}

func (s *Service) summarizeReport(report verify.Report) admin.VerifySummary {
	summary := admin.VerifySummary{
		Time: time.Now().UTC(), HasPassed: report.HasPassed(), Seconds: max(0, report.Duration.Seconds()),
		RowCount: report.RowCount, DifferenceCount: report.DifferenceCount, RepairedCount: report.RepairedCount,
	}
	index := slices.IndexFunc(report.Differences, func(difference verify.Difference) bool { return !difference.IsRepaired })
	if index >= 0 && s.Controller.Version().IsActive(clusterversion.V4) {
		first := &report.Differences[index]
		owner := fmt.Sprint("shard ", first.Shard)
		if first.Shard == change.ReferenceShard {
			owner = "a reference table"
		}
		summary.FirstDifference = fmt.Sprintf("key %q of %s in %s (%s)",
			s.findSchema(first.Key).FormatKey(first.Key), owner, first.Target, first.Kind)
	}
	return summary
}

func describeSummary(summary admin.VerifySummary) string {
	return fmt.Sprintf("%d rows, %d differences, %d repaired",
		summary.RowCount, summary.DifferenceCount, summary.RepairedCount)
}

func (s *Service) convertDifferences(differences []verify.Difference) []admin.Difference {
	converted := []admin.Difference{}
	for _, difference := range differences {
		converted = append(converted, admin.Difference{
			Key: s.findSchema(difference.Key).FormatKey(difference.Key), Kind: string(difference.Kind),
			Target: difference.Target, Replica: difference.Replica,
		})
	}
	return converted
}

func refusePaused(state *controller.State, targets []change.Target) error {
	for _, target := range targets {
		if state.IsPaused(target.Name) {
			return failure.New(failure.Refused, "%s is paused: resume it first", target.Name)
		}
	}
	return nil
}
