package client

import (
	"context"
	"fmt"
	"sync"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const (
	// MaxBatchBytes limits the encoded keys and values of one PutBatch. About 1 MiB is efficient.
	MaxBatchBytes = schema.MaxRowBytesLimit
	// maxBatchConcurrency limits the concurrent requests of one PutBatch.
	maxBatchConcurrency = 64
)

// PutBatch inserts or replaces rows; the last of several with one key wins. It
// is atomic per shard only, so a failure after any shard's rows may have been
// saved is ErrOutcomeUnknown.
func (c *Client) PutBatch(ctx context.Context, rows []Row) error {
	encoded := make([]EncodedRow, len(rows))
	for index, row := range rows {
		var err error
		if encoded[index], err = c.EncodeRow(row); err != nil {
			return fmt.Errorf("row %d: %w", index, err)
		}
	}
	return c.PutBatchEncoded(ctx, encoded)
}

// PutBatchEncoded is PutBatch for encoded rows, of which it uses Key, Value and OmittedColumns.
func (c *Client) PutBatchEncoded(ctx context.Context, rows []EncodedRow) error {
	byteCount := 0
	for index, row := range rows {
		if err := c.schema.ValidateSize(len(row.Key) + len(row.Value)); err != nil {
			return fmt.Errorf("row %d: %w", index, newInvalidError(err))
		}
		byteCount += len(row.Key) + len(row.Value)
	}
	if byteCount > MaxBatchBytes {
		return fmt.Errorf("%w: the batch has %d bytes; the limit is %d", ErrTooLarge, byteCount, MaxBatchBytes)
	}
	ctx, cancel := c.limitDuration(ctx)
	defer cancel()
	// Receipts are per shard, so all parts can share one request id.
	request, sessionIndex := c.batchSessions.acquire()
	batch := &batchCall{client: c, request: request, slots: make(chan struct{}, maxBatchConcurrency), savedShards: map[int]bool{}}
	defer c.batchSessions.release(sessionIndex)

	totalRows, shardRows := make([]change.Row, 0, len(rows)), []change.Row(nil)
	// Each side is read once, so that a concurrent handoff cannot divide a shard's rows between two requests.
	isOnShard := make([]bool, c.ShardCount())
	for shard := range isOnShard {
		isOnShard[shard] = c.owners[shard].isOnShard.Load()
	}
	for _, given := range rows {
		row := change.Row{Shard: c.schema.ComputeShard(given.Key, c.ShardCount()), Key: given.Key, Value: given.Value}
		row.OmittedColumns = c.listSentOmissions(given.OmittedColumns)
		if isOnShard[row.Shard] {
			shardRows = append(shardRows, row)
		} else {
			totalRows = append(totalRows, row)
		}
	}
	for _, sideRows := range [][]change.Row{totalRows, shardRows} {
		if err := c.cancelAbandonedWrites(ctx, change.RequestID{}, sideRows...); err != nil {
			return classifyWriteError(ctx, err, false)
		}
	}
	batch.startPerShard(ctx, shardRows)
	if len(totalRows) > 0 {
		batch.sendToTotal(ctx, totalRows)
	}
	batch.running.Wait()
	if batch.err != nil {
		if batch.mayHaveApplied {
			batch.recordAbandonedRows(append(totalRows, shardRows...))
		}
		return &batchError{classifyWriteError(ctx, batch.err, batch.mayHaveApplied), batch.savedShards}
	}
	return nil
}

// batchError is the error of a batch, some of whose shards may have saved their rows.
type batchError struct {
	error
	savedShards map[int]bool
}

func (e *batchError) Unwrap() error { return e.error }

// IsShardSaved reports whether the batch's rows of shard were acknowledged, so that import does not write them again.
func (e *batchError) IsShardSaved(shard int) bool { return e.savedShards[shard] }

// batchCall is the state of one PutBatch.
type batchCall struct {
	client  *Client
	request change.RequestID
	slots   chan struct{}
	running sync.WaitGroup

	mutex          sync.Mutex
	err            error
	mayHaveApplied bool
	savedShards    map[int]bool
}

// recordAbandonedRows makes the client cancel the batch before it writes one of rows again.
func (b *batchCall) recordAbandonedRows(rows []change.Row) {
	keysByShard := map[int][][]byte{}
	for _, row := range rows {
		keysByShard[row.Shard] = append(keysByShard[row.Shard], row.Key)
	}
	for shard, keys := range keysByShard {
		b.client.owners[shard].abandoned.addWrite(b.request, b.request, keys...)
	}
}

func (b *batchCall) recordResult(rows []change.Row, err error, mayHaveApplied bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	_, isDefinite := classByCode[failure.CodeOf(err)]
	b.mayHaveApplied = b.mayHaveApplied || mayHaveApplied || (err != nil && !isDefinite)
	if b.err == nil {
		b.err = err
	}
	for _, row := range rows {
		b.savedShards[row.Shard] = err == nil
	}
}

func (b *batchCall) encodeRequest(buffers *scratch, rows []change.Row) []byte {
	request := wire.Writer{Buffer: buffers.request[:0]}
	(&change.WriteBatch{Request: b.request, Rows: rows}).Encode(&request)
	buffers.request = request.Buffer
	return request.Buffer
}

// sendToTotal tries one request for the rows of many shards. If the total table has released
// one of them, or does not answer, each shard's rows find their own write side.
func (b *batchCall) sendToTotal(ctx context.Context, rows []change.Row) {
	buffers := b.client.getScratch()
	defer b.client.scratch.Put(buffers)
	router, request := b.client.router, b.encodeRequest(buffers, rows)
	remainingAttempts := 2 * len(router.Replicas(routing.TotalGroup))
	isUnknown, err := router.Retry(ctx, routing.TotalGroup, func(address string) error {
		if remainingAttempts == 0 {
			return errOwnerChanged
		}
		_, err := router.Pool().Call(ctx, address, routing.TotalGroup, change.MethodWriteBatch, request)
		if !failure.Is(err, failure.Overloaded) {
			remainingAttempts--
		}
		return err
	})
	if failure.Is(err, failure.WrongOwner) {
		b.recordResult(nil, nil, isUnknown)
		b.startPerShard(ctx, rows)
		return
	}
	b.recordResult(rows, err, isUnknown || err == nil)
}

// startPerShard sends one request per shard.
func (b *batchCall) startPerShard(ctx context.Context, rows []change.Row) {
	rowsByShard := map[int][]change.Row{}
	for _, row := range rows {
		rowsByShard[row.Shard] = append(rowsByShard[row.Shard], row)
	}
	for shard, rows := range rowsByShard {
		b.slots <- struct{}{}
		b.running.Go(func() {
			defer func() { <-b.slots }()
			buffers := b.client.getScratch()
			defer b.client.scratch.Put(buffers)
			reply, err := b.client.callOwner(ctx, shard, rows[0].Key, change.MethodWriteBatch, b.encodeRequest(buffers, rows))
			b.recordResult(rows, err, reply.isUnknown || err == nil)
		})
	}
}
