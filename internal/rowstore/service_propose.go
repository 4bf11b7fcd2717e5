package rowstore

import (
	"context"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/wire"
)

func (t *table) servePropose(command []byte, reply func([]byte, error)) {
	if len(command) == 0 {
		reply(nil, failure.New(failure.Invalid, "the command is empty"))
		return
	}
	switch kind := commandKind(command[0]); kind {
	case commandHandoff:
		go func() { reply(t.proposeHandoff(command)) }()
	case commandHold:
		// A reader repeats its hold every second, so a deposed leader's answer does no lasting harm.
		var position number
		if wire.Unmarshal(command[1:], &position) == nil && uint64(position) == t.view.Load().hold && t.group.IsLeader() {
			reply(nil, nil)
		} else {
			t.group.ProposeAsync(command, reply)
		}
	case commandBatch, commandCompressedBatch, commandJoin, commandPatch, commandReset, commandReceipts, commandRelease, commandRaiseFloors:
		t.group.ProposeAsync(command, reply)
	default:
		reply(nil, failure.New(failure.Invalid, "a command of kind %d cannot be proposed directly", kind))
	}
}

func (t *table) proposeHandoff(command []byte) ([]byte, error) {
	var steps handoffList
	if err := wire.Unmarshal(command[1:], &steps); err != nil {
		return nil, err
	}
	if err := t.group.CheckLeader(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), holdTimeout)
	defer cancel()
	if len(steps) > 0 && steps[0].Kind == change.RecordFence {
		// A retry of a fence that an earlier leader committed must not start its timeout again.
		if _, err := t.confirmView(ctx); err != nil {
			return nil, err
		}
	}
	t.noteFenceRequests(steps, t.view.Load())
	return t.group.Propose(ctx, command)
}

func (t *table) serveChunk(ctx context.Context, body []byte) ([]byte, error) {
	attachment, command, err := splitChunkRequest(body)
	if err != nil {
		return nil, err
	}
	if len(attachment) == 0 {
		return t.group.Propose(ctx, command)
	}
	return t.group.ProposeAttachment(ctx, command, attachment)
}
