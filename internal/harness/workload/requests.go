package workload

import (
	"context"
	"strconv"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/harness/history"
)

const (
	// maxResendDelay is long enough for many resends to cross a handoff or a failover.
	maxResendDelay        = 4 * time.Second
	minSinkReadsPerSecond = 100
)

func (g *Generator) pickClient(source *random) uint16 {
	return uint16(source.nextBelow(len(g.clients)))
}

func (g *Generator) issueWrite(ctx context.Context, next request) {
	id, write := g.Log.Append()
	*write = history.Operation{Scheduled: next.scheduled, Client: g.pickClient(&next.random), Value: history.Value{Last: id}}
	g.selection.planWrite(&next.random, write)
	idempotencyKey := ""
	if g.sql != nil {
		write.Condition = 0
	} else if next.random.nextFloat() < g.spec.ResendShare {
		idempotencyKey = g.idempotencyPrefix + strconv.FormatUint(uint64(id), 10)
	}
	shard := g.sendWrite(ctx, write, write, idempotencyKey)
	g.selection.recordWrite(write)
	if write.Outcome == history.OK {
		g.acknowledged.Add(1)
		g.lag.offer(shard, write)
	}
	if idempotencyKey != "" && write.Outcome != history.Unknown && write.Outcome != history.NotApplied {
		source := next.random
		g.running.Go(func() { g.resendWrite(ctx, source, write, idempotencyKey) })
	}
}

// resendWrite repeats an answered write from another client after a random delay.
func (g *Generator) resendWrite(ctx context.Context, source random, write *history.Operation, idempotencyKey string) {
	select {
	case <-time.After(time.Duration(source.nextBelow(int(maxResendDelay)))):
	case <-g.stopping:
	}
	_, resend := g.Log.Append()
	*resend = history.Operation{Scheduled: g.GetElapsed(), Kind: history.Resend, Key: write.Key, Value: write.Value, Client: g.pickClient(&source)}
	g.sendWrite(ctx, write, resend, idempotencyKey)
}

// sendWrite sends write from record's client, stores the response in record and returns the shard.
func (g *Generator) sendWrite(ctx context.Context, write, record *history.Operation, idempotencyKey string) int {
	codec := g.getCodec()
	defer g.codecs.Put(codec)
	key, id := codec.encodeKey(write.Key), write.Value.Last
	if g.sql != nil {
		write.Called = g.GetElapsed()
		err := g.sql.sendWrite(ctx, codec, write)
		write.Returned, write.Outcome = g.GetElapsed(), g.classifyError(write.Kind, err)
		return codec.schema.ComputeShard(key, g.spec.Shards)
	}
	var value []byte
	operation := client.OperationDelete
	switch write.Kind {
	case history.Insert:
		operation, value = client.OperationInsert, codec.encodeValue(write.Key, history.Value{Base: id, Last: id})
	case history.Put:
		operation, value = client.OperationPut, codec.encodeValue(write.Key, history.Value{Base: id, Last: id})
	case history.Patch:
		operation, value = client.OperationUpdate, codec.encodePatch(write.Key, id)
	}
	var condition client.WriteOption
	if write.Condition != 0 {
		condition = client.IfVersion(client.Version{Epoch: write.Condition.Epoch(), Position: write.Condition.Position()})
	}
	record.Called = g.GetElapsed()
	result, err := g.clients[record.Client].WriteEncoded(ctx, operation, key, value, condition, client.IdempotencyKey(idempotencyKey))
	record.Returned = g.GetElapsed()
	record.Outcome, record.Version = g.classifyError(record.Kind, err), g.convertVersion(result.Version)
	return codec.schema.ComputeShard(key, g.spec.Shards)
}

func (g *Generator) issueRead(ctx context.Context, next request) {
	key, isHot := g.selection.pickHotKey(&next.random)
	if !isHot {
		key = g.pickReadKey(&next.random)
	}
	index := g.pickClient(&next.random)
	g.sendRead(ctx, g.clients[index], history.Operation{Scheduled: next.scheduled, Kind: history.Read, Key: key, Client: index})
}

// pickReadKey aims a quarter of the reads at keys that were just written, where a stale read shows.
func (g *Generator) pickReadKey(source *random) uint32 {
	if key, exists := g.selection.written.pick(source); exists && source.nextBelow(4) == 0 {
		return key
	}
	return g.selection.pickKey(source)
}

// issueSinkRead reads a key from a random sink. A backward read shows only in
// repeated reads of one key, so most reads return to a watched key.
func (g *Generator) issueSinkRead(ctx context.Context, next request) {
	if !g.areSinksOpen.Load() {
		return
	}
	key, exists := g.selection.watched.pick(&next.random)
	if !exists || next.random.nextBelow(8) == 0 {
		key = g.pickReadKey(&next.random)
		g.selection.watched.add(key)
	}
	index, sink := g.pickClient(&next.random), history.Sinks[next.random.nextBelow(len(history.Sinks))]
	g.sendRead(ctx, g.clients[index], history.Operation{Scheduled: next.scheduled, Kind: history.Probe, Key: key, Client: index, Copy: sink})
}

// sendRead completes read with its response and appends it to the log.
func (g *Generator) sendRead(ctx context.Context, reader *client.Client, read history.Operation) history.Operation {
	codec := g.getCodec()
	defer g.codecs.Put(codec)
	key := codec.encodeKey(read.Key)
	read.Called = g.GetElapsed()
	var row client.EncodedRow
	var err error
	if g.sql != nil && read.Kind == history.Read {
		row, err = g.sql.readRow(ctx, codec, &read)
	} else {
		row, err = reader.GetEncoded(ctx, key, client.From(copyNames[read.Copy]))
	}
	read.Returned = g.GetElapsed()
	if read.Outcome = g.classifyError(read.Kind, err); read.Outcome == history.OK {
		if _, read.Value, err = codec.identifyRow(&row, read.Copy); err != nil {
			g.Anomalies.Add(history.CorruptRow, "%v", err)
			return read
		}
		read.Version = g.convertRowVersion(read.Value, row.Version)
	}
	_, record := g.Log.Append()
	*record = read
	return read
}
