package rowstore

import (
	"context"
	"errors"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/rowapi"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// pendingWrite is an application's write from its arrival to its reply.
type pendingWrite struct {
	table *table
	// body is a change.Write or, if isBatch, the whole command.
	body    []byte
	isBatch bool
	// shards is the distinct shards of the rows, and key is one row's.
	shards     []int
	key        []byte
	rowCount   int
	neededPart rowPart
	// start is a time since processStart.
	start time.Duration
	reply func([]byte, error)
	// oneShard backs shards for a single row.
	oneShard [1]int
}

func (t *table) serveWrite(body []byte, reply func([]byte, error)) {
	var write change.Write
	in := wire.NewReader(body)
	write.Decode(in)
	err := in.Finish()
	if err == nil {
		err = rowapi.ValidateWrite(t.engine.options.Schema, &write)
	}
	if err != nil {
		reply(nil, err)
		return
	}
	pending := &pendingWrite{table: t, key: write.Key, rowCount: 1, start: time.Since(processStart), reply: reply}
	pending.shards = append(pending.oneShard[:0], t.engine.computeShard(write.Key))
	pending.body, pending.neededPart = body, getNeededPart(&write)
	pending.submitWithHint()
}

func (t *table) serveWriteBatch(ctx context.Context, body []byte) ([]byte, error) {
	if err := t.group.CheckLeader(); err != nil {
		return nil, err
	}
	var batch change.WriteBatch
	if err := wire.Unmarshal(body, &batch); err != nil || len(batch.Rows) == 0 {
		return nil, err
	}
	t.group.WaitForFollowers(ctx, len(body))
	replied := make(chan error, 1)
	pending := &pendingWrite{table: t, key: batch.Rows[0].Key, rowCount: len(batch.Rows), start: time.Since(processStart), reply: func(_ []byte, err error) { replied <- err }}
	var isListed [change.MaxShardCount]bool
	for i := range batch.Rows {
		row := &batch.Rows[i]
		if err := rowapi.ConvertSchemaError(t.engine.options.Schema, row.Key, t.engine.options.Schema.Validate(row.Key, row.Value)); err != nil {
			return nil, err
		}
		if row.Shard = t.engine.computeShard(row.Key); !isListed[row.Shard] {
			isListed[row.Shard], pending.shards = true, append(pending.shards, row.Shard)
		}
	}
	out := wire.Writer{Buffer: append(make([]byte, 0, 1+len(body)+len(batch.Rows)), byte(commandWriteBatch))}
	batch.Encode(&out)
	pending.body, pending.isBatch = compressWriteBatch(out.Buffer), true
	pending.submit()
	select {
	case err := <-replied:
		return nil, err
	case <-ctx.Done():
		return nil, failure.New(failure.OutcomeUnknown, "the batch was proposed, and the call ended: %v", ctx.Err())
	}
}

// submit proposes the write, or holds it while one of its shards is fenced. Apply checks the ownership again.
func (w *pendingWrite) submit() { w.submitHinted(&rowHint{}) }

// submitHinted does not retain hint, so a write that is held loses it.
func (w *pendingWrite) submitHinted(hint *rowHint) {
	t := w.table
	err := t.group.CheckLeader()
	state := &t.view.Load().state
	for i := 0; i < len(w.shards) && err == nil; i++ {
		_, err = t.checkWrite(state, w.shards[i])
		if errors.Is(err, errHandoffPending) && t.fences.holdRequest(heldRequest{
			shard: w.shards[i], byteCount: int64(len(w.body)), deadline: processStart.Add(w.start + holdTimeout), needsLeader: true, resume: w.submit,
		}) {
			return
		}
	}
	switch {
	case err != nil:
		w.reply(nil, err)
	case w.isBatch:
		t.group.ProposeAsync(w.body, w.finish)
	default:
		command := bufferPool.Get().(*wire.Writer)
		command.Buffer = appendWriteCommand(command.Buffer[:0], w.shards[0], hint, w.body)
		t.group.ProposeAsync(command.Buffer, w.finish)
		bufferPool.Put(command)
	}
}

func (w *pendingWrite) finish(result []byte, err error) {
	if errors.Is(err, errHandoffPending) {
		go w.submit()
		return
	}
	if w.reply(result, err); err == nil {
		w.table.load.addWrite(w.key, w.rowCount, w.start)
	}
}
