package rowstore

import (
	"context"
	"sync"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

var batchPool = sync.Pool{New: func() any { return new(change.Batch) }}

// validateProposal decodes a command that another node has encoded. In the log, a malformed one would stop every replica.
func validateProposal(command []byte) error {
	in := wire.NewReader(command)
	switch kind, body := commandKind(in.Byte()), in.Rest(); kind {
	case commandBatch:
		return validateBatch(body)
	case commandCompressedBatch:
		buffer := bufferPool.Get().(*wire.Writer)
		defer bufferPool.Put(buffer)
		if err := decompressBatch(buffer, body); err != nil {
			return err
		}
		return validateBatch(buffer.Buffer)
	case commandJoin:
		return wire.Unmarshal(body, new(change.Join))
	case commandPatch:
		return wire.Unmarshal(body, new(change.Patch))
	case commandReset:
		return wire.Unmarshal(body, new(change.Reset))
	case commandReceipts:
		return wire.Unmarshal(body, new(change.ReceiptPage))
	case commandHandoff:
		return wire.Unmarshal(body, new(handoffList))
	case commandRelease:
		return wire.Unmarshal(body, new(ownershipList))
	case commandHold:
		return wire.Unmarshal(body, new(number))
	case commandAmend:
		return wire.Unmarshal(body, new(change.Amendment))
	case commandRaiseFloors:
		return wire.Unmarshal(body, new(versionList))
	default:
		return failure.New(failure.Invalid, "a command of kind %d cannot be proposed directly", kind)
	}
}

func validateBatch(body []byte) error {
	batch := batchPool.Get().(*change.Batch)
	defer batchPool.Put(batch)
	err := wire.Unmarshal(body, batch)
	// The records alias body, which they must not keep alive.
	clear(batch.Records)
	return err
}

func (t *table) servePropose(command []byte, reply func([]byte, error)) {
	if err := validateProposal(command); err != nil {
		reply(nil, err)
		return
	}
	switch commandKind(command[0]) {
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
	default:
		t.group.ProposeCompressedAsync(command, getDecompressedBytes(command), reply)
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
	t.fences.noteFenceRequests(steps, t.view.Load())
	return t.group.Propose(ctx, command)
}

func (t *table) serveChunk(ctx context.Context, body []byte) ([]byte, error) {
	attachment, command, err := splitChunkRequest(body)
	if err != nil {
		return nil, err
	}
	if err := wire.Unmarshal(command[1:], new(chunkCommand)); err != nil {
		return nil, err
	}
	if len(attachment) == 0 {
		return t.group.Propose(ctx, command)
	}
	return t.group.ProposeAttachment(ctx, command, attachment)
}

// serveRemoteChunk takes a replication.RemoteAttachment that a chunk command follows.
func (t *table) serveRemoteChunk(ctx context.Context, body []byte) ([]byte, error) {
	var attachment replication.RemoteAttachment
	in := wire.NewReader(body)
	attachment.Decode(in)
	command := in.Rest()
	if err := in.Finish(); err != nil || len(command) == 0 || commandKind(command[0]) != commandChunk {
		return nil, failure.New(failure.Invalid, "the chunk request of %d bytes does not end with a chunk command", len(body))
	}
	if err := wire.Unmarshal(command[1:], new(chunkCommand)); err != nil {
		return nil, err
	}
	return t.group.ProposeRemoteAttachment(ctx, command, attachment)
}
