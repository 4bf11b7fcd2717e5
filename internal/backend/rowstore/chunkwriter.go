package rowstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/bits"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// chunkBuffer is an objstorage.Writable in memory.
type chunkBuffer struct{ data []byte }

// chunkPools has at index n the buffers with a capacity of 1<<n bytes.
// In a single pool, every shard's buffer would grow to the size of the largest shard's chunk.
var chunkPools [bits.UintSize]sync.Pool

const minChunkBufferBytes = 16 << 10

// reserve raises the capacity to at least byteCount.
func (b *chunkBuffer) reserve(byteCount int) {
	if byteCount <= cap(b.data) {
		return
	}
	sizeClass := bits.Len(uint(max(byteCount, minChunkBufferBytes) - 1))
	var larger []byte
	if pooled, isFound := chunkPools[sizeClass].Get().(*[]byte); isFound {
		larger = *pooled
	} else {
		larger = make([]byte, 0, 1<<sizeClass)
	}
	larger = append(larger, b.data...)
	b.release()
	b.data = larger
}

func (b *chunkBuffer) release() {
	if unused := b.data[:0]; cap(unused) > 0 {
		chunkPools[bits.Len(uint(cap(unused)))-1].Put(&unused)
	}
	b.data = nil
}

func (b *chunkBuffer) Write(data []byte) error {
	b.reserve(len(b.data) + len(data))
	b.data = append(b.data, data...)
	return nil
}

func (b *chunkBuffer) Finish() error { return nil }

func (b *chunkBuffer) Abort() {}

// chunkWriter builds the sstable that every replica ingests. It implements change.ChunkWriter.
type chunkWriter struct {
	remote  *remote
	command chunkCommand
	buffer  *chunkBuffer
	// writer is nil before the first row and after the sstable is finished.
	writer            *sstable.Writer
	isFinished        bool
	tableBytes        int
	firstKey, lastKey []byte
	value             []byte
}

func (r *remote) NewChunkWriter() change.ChunkWriter {
	buffer := new(chunkBuffer)
	buffer.reserve(int(r.lastChunkBytes.Load()))
	return &chunkWriter{remote: r, buffer: buffer, command: chunkCommand{generation: r.generation.Load()}}
}

func (w *chunkWriter) Add(row *change.Row) error {
	if w.isFinished || row.Deleted {
		return failure.New(failure.Invalid, "a chunk takes only live rows, and none after Commit")
	}
	if w.writer == nil {
		w.writer, w.firstKey = sstable.NewWriter(w.buffer, newTableWriterOptions()), bytes.Clone(row.Key)
	}
	w.lastKey = appendBaseKey(w.lastKey[:0], w.remote.group, w.command.generation, row.Key)
	w.value = appendStoredRow(w.value[:0], row)
	if err := w.writer.Set(w.lastKey, w.value); err != nil {
		return failure.New(failure.Invalid, "add row %s to the chunk: %v", w.remote.schema.FormatKey(row.Key), err)
	}
	w.command.rowCount, w.command.rowBytes = w.command.rowCount+1, w.command.rowBytes+uint64(len(row.Key)+len(row.Value))
	if isSampled(row) {
		w.command.samples = append(w.command.samples, bytes.Clone(row.Key))
	}
	return nil
}

const (
	// chunkRowBytes bounds what an sstable adds to a row's key and value.
	chunkRowBytes = 48
	// fullChunkBytes leaves room in an attachment for one more row, and for the index.
	fullChunkBytes = replication.MaxAttachmentBytes - 32<<20
)

// MeasureChunk implements change.MeasuredChunkWriter. It assumes that the rows do not compress.
func (w *chunkWriter) MeasureChunk() (byteCount int, isFull bool) {
	byteCount = int(w.command.rowBytes + chunkRowBytes*w.command.rowCount)
	return byteCount, byteCount >= fullChunkBytes
}

func (w *chunkWriter) finishTable() (err error) {
	if w.writer != nil {
		err = w.writer.Close()
		if w.writer = nil; err == nil {
			w.tableBytes = len(w.buffer.data)
		}
	}
	w.isFinished = true
	return err
}

// encodeRequest returns the body of methodChunk.
func (w *chunkWriter) encodeRequest(chunk *change.Chunk) ([]byte, error) {
	if err := w.finishTable(); err != nil {
		return nil, failure.New(failure.Invalid, "finish the chunk's sstable: %v", err)
	}
	if w.command.rowCount > 0 && (!chunk.Range.Contains(w.firstKey) || !chunk.Range.Contains(w.lastKey[basePrefixBytes:])) {
		return nil, failure.New(failure.Invalid, "the chunk has rows outside its range")
	}
	w.command.Chunk = *chunk
	out := wire.Writer{Buffer: []byte{byte(commandChunk)}}
	w.command.Encode(&out)
	w.buffer.data = w.buffer.data[:w.tableBytes]
	err := w.buffer.Write(binary.BigEndian.AppendUint32(out.Buffer, wire.ToUint32(len(out.Buffer))))
	w.remote.lastChunkBytes.Store(int64(len(w.buffer.data)))
	return w.buffer.data, err
}

func (w *chunkWriter) Commit(ctx context.Context, chunk *change.Chunk) error {
	request, err := w.encodeRequest(chunk)
	if err != nil {
		return err
	}
	if _, err := w.remote.WaitState(ctx, change.ListTargets(chunk.Snapshots)); err != nil {
		return err
	}
	if generation := w.remote.generation.Load(); generation != w.command.generation {
		return newGenerationError(w.command.generation, generation)
	}
	method := methodChunk
	if server := replication.FindAttachmentServer(ctx); server != nil && w.tableBytes > 0 {
		attachment, withdraw := server.Publish(request[:w.tableBytes])
		defer withdraw()
		method, request = methodRemoteChunk, append(wire.Marshal(&attachment), request[w.tableBytes:len(request)-4]...)
	}
	_, err = w.remote.router.Call(ctx, w.remote.group, method, request)
	return err
}

func (w *chunkWriter) Close() {
	_ = w.finishTable() // The chunk is abandoned.
	w.buffer.release()
}

func splitChunkRequest(body []byte) (attachment, command []byte, err error) {
	if end := len(body) - 4; end > 0 {
		if start := end - int(binary.BigEndian.Uint32(body[end:])); start >= 0 && start < end && commandKind(body[start]) == commandChunk {
			return body[:start], body[start:end], nil
		}
	}
	return nil, nil, failure.New(failure.Invalid, "the chunk request of %d bytes does not end with a chunk command", len(body))
}
