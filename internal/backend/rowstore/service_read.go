package rowstore

import (
	"context"
	"encoding/json"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/rowapi"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/admission"
)

func (t *table) serveRead(ctx context.Context, body []byte) ([]byte, error) {
	var read change.Read
	if err := wire.Unmarshal(body, &read); err != nil {
		return nil, err
	}
	if err := rowapi.ConvertSchemaError(t.engine.options.Schema, read.Key, t.engine.options.Schema.ValidateKey(read.Key)); err != nil {
		return nil, err
	}
	number := t.engine.computeShard(read.Key)
	if t.view.Load().state.FindShard(number) == nil {
		return nil, newForeignShardError(t.id, number)
	}
	start := time.Now()
	if err := t.confirmReadable(ctx, number, read.OwnerOnly); err != nil {
		return nil, err
	}
	row, current, err := t.readRow(read.Key)
	if err != nil {
		return nil, err
	}
	if read.OwnerOnly {
		admission.ObserveRequest(time.Since(start))
	}
	result := change.ReadResult{Version: row.Version, Value: row.Value}
	shard := current.state.FindShard(number)
	if row.Version.IsZero() {
		err = shard.CheckAbsence(read.Key)
	} else if row.Deleted {
		result = change.ReadResult{}
	} else {
		result.AbsentColumns = t.engine.options.Schema.GetLatest().SelectDropped(read.ExpectedColumns)
	}
	return wire.Marshal(&result), err
}

// confirmReadable waits until the replica is current and, with ownerOnly, was the shard's write side at some point in the call.
func (t *table) confirmReadable(ctx context.Context, shard int, ownerOnly bool) error {
	for deadline := time.Now().Add(holdTimeout); ; {
		current, err := t.confirmView(ctx)
		if err != nil {
			return err
		} else if !ownerOnly {
			return current.state.CheckCaughtUp(shard)
		}
		err = current.state.CheckRead(current.state.FindShard(shard))
		if !failure.Is(err, failure.Unavailable) {
			return err
		}
		resumed := make(chan struct{})
		if !t.fences.holdRequest(heldRequest{shard: shard, deadline: deadline, resume: func() { close(resumed) }}) {
			return err
		}
		select {
		case <-resumed:
		case <-ctx.Done():
			return err
		}
	}
}

// pollTimeout is how long a replica waits for a newer view before it checks again that it is current.
const pollTimeout = 500 * time.Millisecond

func (t *table) serveWaitState(ctx context.Context, body []byte) ([]byte, error) {
	var targets versionList
	if err := wire.Unmarshal(body, &targets); err != nil {
		return nil, err
	}
	if _, err := t.confirmView(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	// The caller checks the state, and asks again.
	current, _ := t.waitForView(ctx, targets)
	return wire.Marshal(&stateReply{generation: current.generation, state: current.state}), nil
}

func (t *table) serveStatistics(context.Context, []byte) ([]byte, error) {
	if err := t.group.CheckLeader(); err != nil {
		return nil, err
	}
	statistics, err := t.getStatistics()
	if err != nil {
		return nil, err
	}
	return json.Marshal(statistics)
}

func serveCompare(ctx context.Context, t *table, comparison *change.Comparison, send sender) (wire.Message, error) {
	if revision := comparison.SchemaRevision; t.engine.options.Schema.GetLatest().GetRevision() < revision {
		return nil, failure.New(failure.Unavailable, "the node does not have revision %d of the schema yet", revision)
	}
	for {
		waitContext, cancel := context.WithTimeout(ctx, pollTimeout)
		_, err := t.waitForView(waitContext, comparison.After)
		if cancel(); err == nil {
			break
		}
		if _, err := t.confirmView(ctx); err != nil || t.isClosed.Load() {
			return nil, t.newClosedError()
		}
	}
	result, err := t.sendComparison(ctx, comparison, send)
	return &result, err
}
