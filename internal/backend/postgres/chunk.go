package postgres

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// unboundedKey is above every key.
var unboundedKey = bytes.Repeat([]byte{0xff}, schema.MaxKeyBytes+1)

// getBounds returns a range's bounds as arguments of scanVersions.
func getBounds(keyRange change.KeyRange) (start, end []byte) {
	if len(keyRange.End) == 0 {
		keyRange.End = unboundedKey
	}
	return append([]byte{}, keyRange.Start...), keyRange.End
}

// chunkBlock holds the keys and values of some rows. Blocks have one size, so that chunks of any size reuse them.
type chunkBlock [64 << 10]byte

var chunkBlockPool = sync.Pool{New: func() any { return new(chunkBlock) }}

type chunkWriter struct {
	store  *Store
	rows   []change.Row
	blocks []*chunkBlock
	// free is the unused end of the last block.
	free []byte
}

// NewChunkWriter implements change.Sink.
func (s *Store) NewChunkWriter() change.ChunkWriter { return &chunkWriter{store: s} }

func (w *chunkWriter) Add(row *change.Row) error {
	if count := len(w.rows); count > 0 && bytes.Compare(w.rows[count-1].Key, row.Key) >= 0 {
		return failure.New(failure.Invalid, "chunk row %s is not in key order", w.store.options.Schema.FormatKey(row.Key))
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
			return failure.New(failure.Invalid, "row %s of shard %d is outside the chunk", s.options.Schema.FormatKey(row.Key), row.Shard)
		}
	}
	if err := s.states.waitUntilPassed(ctx, change.ListTargets(chunk.Snapshots)); err != nil {
		return err
	}
	if err := admitBytes(ctx, s, nil, byteCount); err != nil {
		return err
	}
	return s.loader.retryAfterLoadEnd(ctx, func() error {
		// Chunks take turns for the state's lock. Here they wait without a connection, and the stream gets every other turn.
		select {
		case s.loader.chunkPermit <- struct{}{}:
			defer func() { <-s.loader.chunkPermit }()
		case <-ctx.Done():
			return ctx.Err()
		}
		err := updateRows(ctx, s, s.shards, func(writer *rowWriter) error { return w.write(ctx, writer, chunk) })
		if errors.Is(err, errLoadNotEnded) && s.hasLog() && s.options.Source != nil {
			endOtherLoads(s, chunk.Range)
		}
		return err
	})
}

// write adds with COPY the rows that the table cannot have: those without a version entry outside the copied ranges.
func (w *chunkWriter) write(ctx context.Context, writer *rowWriter, chunk *change.Chunk) error {
	t := writer.transaction
	before := t.state.Clone()
	if isNew, err := t.state.ApplyChunk(chunk); !isNew {
		return err
	}
	if err := w.store.loader.requireLoadEnd(ctx, t); err != nil {
		return err
	}
	start, end := getBounds(chunk.Range)
	versions, _ := queueVersionRead(t.batch, t.scanVersions, start, end, math.MaxInt64)
	t.markReplicated()
	if err := t.flush(ctx); err != nil {
		return err
	}
	added := make([]change.Row, 0, len(w.rows))
	var replacing []change.Row
	for _, row := range w.rows {
		if stored := versions.get(row.Key, before.FindShard(row.Shard).Copied.Contains(row.Key)); stored.IsZero() {
			added = append(added, row)
		} else if change.PassesGuard(row.Version, stored) {
			replacing = append(replacing, row)
		}
	}
	return writer.storeChunk(ctx, slices.Concat(added, replacing), func() error {
		return loadRows(ctx, t, added, replacing)
	})
}

func loadRows(ctx context.Context, t *transaction, added, replacing []change.Row) error {
	remainders := t.round(added)
	data := newCopyReader(t.NewCodec(), added)
	if _, err := t.connection.PgConn().CopyFrom(ctx, data, t.copyIn); err != nil {
		return cmp.Or(data.err, err)
	}
	if !slices.ContainsFunc(remainders, func(remainder []byte) bool { return remainder != nil }) {
		added, remainders = slices.DeleteFunc(added, hasImplicitVersion), nil
	}
	t.queueVersions(t.batch, absolutePositions, added, remainders, nil)
	return t.queueRows(replacing, false)
}
