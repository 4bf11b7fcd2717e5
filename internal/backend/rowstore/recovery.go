package rowstore

import (
	"context"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// EncodeRestart returns the command for change.State.ApplyRestart.
func EncodeRestart(restart *change.Restart) []byte { return encodeCommand(commandRestart, restart) }

// Amend implements change.Recoverable.
func (r *remote) Amend(ctx context.Context, amendment *change.Amendment) error {
	return r.propose(ctx, commandAmend, amendment, nil)
}

// ListUnconfirmedTables returns the tables that this node leads and that have an unconfirmed shard.
func (e *Engine) ListUnconfirmedTables() []change.LogID {
	var logs []change.LogID
	for _, state := range e.ListLedStates() {
		if state.HasUnconfirmedShard() {
			logs = append(logs, state.Self)
		}
	}
	return logs
}

// ListLedStates returns the applied state of each table that this node leads. The caller must not modify them.
func (e *Engine) ListLedStates() []*change.State {
	var states []*change.State
	for _, t := range e.listTables() {
		if t.group.IsLeader() {
			states = append(states, &t.view.Load().state)
		}
	}
	return states
}

func (a *applier) appendRecords(records []change.Record, err error) ([]byte, error) {
	for i := range records {
		a.log.Append(&records[i])
	}
	return nil, err
}
