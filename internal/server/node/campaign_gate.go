package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// A survey follows the last one after minSurveyDelay, which grows to maxSurveyDelay while a group has no leader.
const minSurveyDelay, maxSurveyDelay = 20 * time.Millisecond, 250 * time.Millisecond

var errNotSurveyed = errors.New("the other nodes have not answered yet")

// campaignGate keeps replicas that may have lost commits from electing a leader among themselves while other nodes may
// know better. The members on an empty or old disk may have left the group.
type campaignGate struct {
	*node
	// results maps a group to the result of its last checkPlacement.
	results sync.Map
}

// checkCampaign returns nil if the node's replica of group may campaign although it has doubt. It does not block.
func (g *campaignGate) checkCampaign(group uint32) error {
	result, isSurveyed := g.results.Load(group)
	if !isSurveyed {
		return errNotSurveyed
	}
	err, _ := result.(error)
	return err
}

func (g *campaignGate) explainMissingLeader(group uint32) error {
	if err := g.checkCampaign(group); err != nil {
		return fmt.Errorf("%s has no leader: %w", routing.FormatGroup(group), err)
	}
	return fmt.Errorf("%s has no leader", routing.FormatGroup(group))
}

func (n *node) explainMissingController() error {
	if n.host != nil {
		if _, err := n.host.Group(routing.ControllerGroup); err == nil && n.campaignGate.checkCampaign(routing.ControllerGroup) != nil {
			return fmt.Errorf("%w: %w", errNoController, n.campaignGate.explainMissingLeader(routing.ControllerGroup))
		}
	}
	return errNoController
}

func (g *campaignGate) run(ctx context.Context) {
	backoff := wait.Backoff{MinDelay: minSurveyDelay, MaxDelay: maxSurveyDelay}
	for {
		statuses := slices.DeleteFunc(g.host.Status(), func(status replication.GroupStatus) bool {
			return status.Leader != "" && g.checkCampaign(status.Group) == nil
		})
		delay := maxSurveyDelay
		if len(statuses) == 0 {
			backoff.Reset()
		} else {
			survey := g.surveyNodes(ctx, statuses)
			for _, own := range statuses {
				g.results.Store(own.Group, survey.checkPlacement(own))
			}
			delay = backoff.NextDelay()
		}
		if !wait.Sleep(ctx, delay) {
			return
		}
	}
}
