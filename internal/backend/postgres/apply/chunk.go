package apply

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// chunkBlock holds the keys and values of some rows. Blocks have one size, so that chunks of any size reuse them.
type chunkBlock [64 << 10]byte

var chunkBlockPool = sync.Pool{New: func() any { return new(chunkBlock) }}

type chunkWriter struct {
	store  *meta.Store
	sink   *Sink
	rows   []change.Row
	blocks []*chunkBlock
	// free is the unused end of the last block.
	free []byte
}

// NewChunkWriter implements change.Sink.
func (k *Sink) NewChunkWriter() change.ChunkWriter { return &chunkWriter{store: k.store, sink: k} }

func (w *chunkWriter) Add(row *change.Row) error {
	if count := len(w.rows); count > 0 && bytes.Compare(w.rows[count-1].Key, row.Key) >= 0 {
		return failure.New(failure.Invalid, "chunk row %s is not in key order", w.store.FormatKey(row.Key))
	}
	data := w.allocate(len(row.Key) + len(row.Value))
	middle := copy(data, row.Key)
	copy(data[middle:], row.Value)
	w.rows = append(w.rows, change.Row{Shard: row.Shard, Key: data[:middle:middle], Value: data[middle:], Version: row.Version})
	return nil
}

func (w *chunkWriter) allocate(size int) (data []byte) {
	if size > len(chunkBlock{})/8 {
		return make([]byte, size)
	}
	if size > len(w.free) {
		block := chunkBlockPool.Get().(*chunkBlock)
		w.blocks, w.free = append(w.blocks, block), block[:]
	}
	data, w.free = w.free[:size:size], w.free[size:]
	return data
}

func (w *chunkWriter) Close() {
	for _, block := range w.blocks {
		chunkBlockPool.Put(block)
	}
	w.rows, w.blocks, w.free = nil, nil, nil
}

func (w *chunkWriter) Commit(ctx context.Context, chunk *change.Chunk) error {
	s, byteCount := w.store, 0
	for _, row := range w.rows {
		byteCount += len(row.Key) + len(row.Value)
		hasSnapshot := slices.ContainsFunc(chunk.Snapshots, func(snapshot change.Snapshot) bool { return snapshot.Shard == row.Shard })
		if !hasSnapshot || !chunk.Range.Contains(row.Key) {
			return failure.New(failure.Invalid, "row %s of shard %d is outside the chunk", s.FormatKey(row.Key), row.Shard)
		}
	}
	if err := s.States.WaitUntilPassed(ctx, change.ListTargets(chunk.Snapshots)); err != nil {
		return err
	}
	if err := meta.AdmitBytes(ctx, s, nil, byteCount); err != nil {
		return err
	}
	return w.sink.loader.retryAfterLoadEnd(ctx, func() error {
		// Chunks take turns for the state's lock. Here they wait without a connection, and the stream gets every other turn.
		select {
		case w.sink.loader.chunkPermit <- struct{}{}:
			defer func() { <-w.sink.loader.chunkPermit }()
		case <-ctx.Done():
			return ctx.Err()
		}
		err := meta.RunBulkOperation(ctx, s, func() error {
			return w.sink.updateRows(ctx, s.Shards, writeMode{},
				func(writer *rowWriter) error { return w.write(ctx, writer, chunk) })
		})
		if errors.Is(err, errLoadNotEnded) {
			w.sink.loader.endOtherLoads(chunk.Range)
		}
		return err
	})
}

// write adds with COPY the rows that the table cannot have: those without a version entry outside the copied ranges.
func (w *chunkWriter) write(ctx context.Context, writer *rowWriter, chunk *change.Chunk) error {
	t := writer.Transaction
	before := t.State.Clone()
	if isNew, err := t.State.ApplyChunk(chunk); !isNew {
		return err
	}
	if err := w.sink.loader.requireLoadEnd(ctx, t); err != nil {
		return err
	}
	start, end := meta.GetBounds(chunk.Range)
	versions, _ := meta.QueueVersionRead(t.Batch, t.ScanVersions, start, end, math.MaxInt64)
	t.MarkReplicated()
	if err := t.Flush(ctx); err != nil {
		return err
	}
	added := make([]change.Row, 0, len(w.rows))
	var replacing []change.Row
	for _, row := range w.rows {
		if stored := versions.Get(row.Key, before.FindShard(row.Shard).Copied.Contains(row.Key)); stored.IsZero() {
			added = append(added, row)
		} else if change.PassesGuard(row.Version, stored) {
			replacing = append(replacing, row)
		}
	}
	return writer.storeChunk(ctx, slices.Concat(added, replacing), func() error {
		if err := t.ForEachTable(added, func(rows []change.Row) error { return loadRows(ctx, t, rows) }); err != nil {
			return err
		}
		return t.ForEachTable(replacing, func(rows []change.Row) error { return t.QueueRows(rows, false) })
	})
}

// loadRows adds rows that t's table lacks.
func loadRows(ctx context.Context, t *meta.Transaction, added []change.Row) error {
	remainders := t.Round(added)
	data := newCopyReader(t.NewCodec(), added)
	if _, err := t.Connection.PgConn().CopyFrom(ctx, data, t.CopyIn); err != nil {
		return cmp.Or(data.err, err)
	}
	if !slices.ContainsFunc(remainders, func(remainder []byte) bool { return remainder != nil }) {
		added, remainders = slices.DeleteFunc(added, meta.HasImplicitVersion), nil
	}
	t.QueueVersions(t.Batch, meta.AbsolutePositions, added, remainders, nil)
	return nil
}
