package integrity

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// Rebuild replaces a node's damaged storage from its peers. A group survives one empty disk (R12). With two, it would
// continue without the writes that only those two acknowledged, so a damaged node first asks the other replicas.
type Rebuild struct {
	Quarantine Quarantine
	NodeName   string
	// Groups is every group that the node's roles allow it to hold.
	Groups []uint32
	// FetchStatuses returns the replicas of all nodes that answer, this one included.
	FetchStatuses func(context.Context) []replication.GroupStatus
	Logger        *slog.Logger
}

// Start moves storage that is marked as damaged into the quarantine, once no group depends on it.
func (r *Rebuild) Start(ctx context.Context) error {
	if !r.Quarantine.IsMarked() {
		return nil
	}
	const message = "the damaged storage may be the last copy of some writes, so the node waits"
	if err := r.waitForGroups(ctx, slog.LevelError, message, r.checkPeers); err != nil {
		return err
	}
	r.Logger.Warn("rebuilding the storage from the other replicas", "damaged_copy", r.Quarantine.GetDirectory())
	return r.Quarantine.MoveStores()
}

// Finish deletes the quarantined storage once each of the node's replicas has caught up.
func (r *Rebuild) Finish(ctx context.Context) error {
	if !r.Quarantine.HasCopies() {
		return nil
	}
	if err := r.waitForGroups(ctx, slog.LevelDebug, "the rebuild continues", r.checkOwnReplica); err != nil {
		return err
	}
	r.Logger.Info("the storage is rebuilt")
	return r.Quarantine.DeleteCopies()
}

// groupSurvey is what the reachable replicas of one group report.
type groupSurvey struct {
	members  []replication.Member
	statuses map[string]replication.GroupStatus
}

func (r *Rebuild) waitForGroups(
	ctx context.Context, level slog.Level, message string, check func(groupSurvey) error,
) error {
	for lastReason := ""; ; {
		err := r.checkGroups(r.FetchStatuses(ctx), check)
		if err == nil {
			return nil
		}
		if err.Error() != lastReason {
			lastReason = err.Error()
			r.Logger.Log(ctx, level, message, "reason", lastReason)
		}
		if err := wait.SleepOrFail(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// checkGroups runs check for each group whose newest membership includes the node.
func (r *Rebuild) checkGroups(statuses []replication.GroupStatus, check func(groupSurvey) error) error {
	// The newest membership is last. A forced recovery starts a history whose indexes may be lower.
	slices.SortFunc(statuses, func(a, b replication.GroupStatus) int {
		return cmp.Or(cmp.Compare(a.GetGeneration(), b.GetGeneration()), cmp.Compare(a.MembershipIndex, b.MembershipIndex))
	})
	surveys := map[uint32]groupSurvey{}
	for _, status := range statuses {
		survey := surveys[status.Group]
		if survey.statuses == nil {
			survey.statuses = map[string]replication.GroupStatus{}
		}
		survey.members, survey.statuses[status.Node] = status.Members, status
		surveys[status.Group] = survey
	}
	for _, group := range r.Groups {
		survey := surveys[group]
		if len(survey.members) == 0 {
			return fmt.Errorf("no replica of %s answers", routing.FormatGroup(group))
		}
		if !slices.ContainsFunc(survey.members, func(member replication.Member) bool { return member.Node == r.NodeName }) {
			continue
		}
		if err := check(survey); err != nil {
			return fmt.Errorf("%s: %w", routing.FormatGroup(group), err)
		}
	}
	return nil
}

// checkPeers returns nil if the other voters with intact storage are a majority, and so have every committed entry.
func (r *Rebuild) checkPeers(survey groupSurvey) error {
	var unavailable []string
	intactCount, voterCount := 0, 0
	for _, member := range survey.members {
		if member.Learner {
			continue
		}
		voterCount++
		if status, hasAnswered := survey.statuses[member.Node]; member.Node == r.NodeName {
			continue
		} else if hasAnswered && (isIntact(status) || r.hasIntactDonor(survey, status)) {
			intactCount++
		} else {
			unavailable = append(unavailable, member.Node)
		}
	}
	if 2*intactCount <= voterCount {
		return fmt.Errorf("%d of %d voters are intact, and %v are down or catching up", intactCount, voterCount, unavailable)
	}
	return nil
}

// isIntact also accepts a replica that has restarted with its storage, because it waits to hear from the damaged node.
func isIntact(status replication.GroupStatus) bool {
	return !status.Recovering || len(status.WaitingFor) > 0 && !status.Rebuilding && status.LastIndex > 1
}

// hasIntactDonor reports whether another peer has every entry that a restarted replica lacks. If that peer has yet to
// hear from the damaged node, the replica cannot catch up before the rebuild starts.
func (r *Rebuild) hasIntactDonor(survey groupSurvey, status replication.GroupStatus) bool {
	return !status.Rebuilding && status.LastIndex > 1 &&
		slices.ContainsFunc(survey.members, func(member replication.Member) bool {
			donor := survey.statuses[member.Node]
			return member.Node != r.NodeName && !member.Learner && isIntact(donor) && donor.ReachesBoundOf(status)
		})
}

func (r *Rebuild) checkOwnReplica(survey groupSurvey) error {
	if status := survey.statuses[r.NodeName]; status.Recovering || status.Leader == "" {
		return fmt.Errorf("the replica on %s has not caught up", r.NodeName)
	}
	return nil
}
