package controller

import (
	"maps"
	"slices"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
)

// Command changes the State. Each field that is set takes effect. Commands are stored in the log as JSON.
type Command struct {
	// ID makes a retry take effect once.
	ID string `json:"id"`
	// Event is added to the audit log.
	Event *admin.Event `json:"event,omitempty"`

	RaiseClusterVersion clusterversion.Version `json:"raise_cluster_version,omitempty"`
	// HasBuiltInTables accompanies RaiseClusterVersion from version 4 on.
	HasBuiltInTables bool   `json:"has_built_in_tables,omitempty"`
	SkipRevisions    uint64 `json:"skip_revisions,omitempty"`

	BeginOperation   *lifecycle.Operation `json:"begin_operation,omitempty"`
	AdvanceOperation *lifecycle.Report    `json:"advance_operation,omitempty"`
	// SetStarted is the start and the abort of cluster version 1.
	SetStarted  *bool               `json:"set_started,omitempty"`
	Pause       *admin.PauseRequest `json:"pause,omitempty"`
	SetRowLimit *int64              `json:"set_row_limit,omitempty"`
	// StartGeneration voids the last verify and those in progress.
	StartGeneration bool          `json:"start_generation,omitempty"`
	RecordVerify    *VerifyRecord `json:"record_verify,omitempty"`
	// BeginVerification starts the verification behind the copy, as a start does, unless there is a valid result.
	BeginVerification  bool                `json:"begin_verification,omitempty"`
	RecordVerification *VerificationRecord `json:"record_verification,omitempty"`
	// SetTotalDifference accompanies the result of a verify.
	SetTotalDifference *bool `json:"set_total_difference,omitempty"`

	// AssignLeases maps leases to their new nodes.
	AssignLeases map[string]string                `json:"assign_leases,omitempty"`
	RegisterNode *config.Node                     `json:"register_node,omitempty"`
	Drain        *admin.DrainRequest              `json:"drain,omitempty"`
	SetGroups    map[uint32][]string              `json:"set_groups,omitempty"`
	SetWeights   *Weights                         `json:"set_weights,omitempty"`
	SetLagStarts *LagStarts                       `json:"set_lag_starts,omitempty"`
	RaiseEpochs  map[int]uint32                   `json:"raise_epochs,omitempty"`
	RaiseStores  map[string]lifecycle.StoreRecord `json:"raise_stores,omitempty"`
	// SetTotalChanges needs cluster version 3.
	SetTotalChanges map[int]change.Version `json:"set_total_changes,omitempty"`
}

func (c *Command) applyOperation(state *State) (voidsVerify bool, err error) {
	switch {
	case c.BeginOperation != nil:
		// The revision jumps when the controller may have lost commands, so their generations are not used again.
		return state.Begin(*c.BeginOperation, state.Revision)
	case c.AdvanceOperation != nil:
		state.clearRebuiltDifference(c.AdvanceOperation)
		return state.Advance(c.AdvanceOperation)
	}
	return false, nil
}

// apply returns the state after the command.
func (c *Command) apply(previous *State) (*State, error) {
	state := previous.clone()
	if state.Revision += 1 + c.SkipRevisions; c.SkipRevisions > 0 {
		state.addRevisionJump(change.Jump{From: previous.Revision, To: state.Revision}, c.StartGeneration)
	}
	c.applyClusterVersion(state)
	if err := c.applyVerifyRecords(state); err != nil {
		return nil, err
	}
	voidsVerify, err := c.applyOperation(state)
	if err != nil {
		return nil, err
	}
	if c.StartGeneration || voidsVerify {
		state.voidVerify()
	}
	if c.BeginVerification || state.IsStarted && !previous.IsStarted {
		state.beginVerification()
	}
	if c.SetStarted != nil {
		state.IsStarted = *c.SetStarted
	}
	if c.Pause != nil {
		state.Paused = slices.DeleteFunc(state.Paused, func(name string) bool { return name == c.Pause.Target })
		if c.Pause.IsPaused {
			state.Paused = append(state.Paused, c.Pause.Target)
		}
	}
	if c.SetRowLimit != nil {
		state.RowsPerSecondLimit = *c.SetRowLimit
	}
	for lease, node := range c.AssignLeases {
		state.Leases[lease] = Lease{Node: node, Term: state.Revision}
	}
	if c.RegisterNode != nil {
		record := state.Nodes[c.RegisterNode.Name]
		record.Node = *c.RegisterNode
		state.Nodes[record.Name] = record
	}
	if c.Drain != nil {
		record := state.Nodes[c.Drain.Node]
		record.Name, record.IsDraining, record.IsRemoved = c.Drain.Node, c.Drain.IsDraining || c.Drain.Remove, c.Drain.Remove
		state.Nodes[record.Name] = record
	}
	if c.SetWeights != nil {
		state.Weights = *c.SetWeights
	}
	if c.SetLagStarts != nil {
		state.LagStarts = *c.SetLagStarts
	}
	if c.SetTotalChanges != nil {
		state.TotalChanges = c.SetTotalChanges
	}
	c.applyStoreRecords(state)
	maps.Copy(state.Groups, c.SetGroups)
	state.Epochs, _ = raiseEpochs(state.Epochs, c.RaiseEpochs)
	return state, nil
}
