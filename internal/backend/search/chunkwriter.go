package search

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/admission"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func (r *remote) NewChunkWriter() change.ChunkWriter {
	return &chunkWriter{remote: r, buffer: r.chunkBuffers.acquire(r.table.GetLatest())}
}

// chunkWriter builds a chunk's segments once, for all replicas.
type chunkWriter struct {
	remote *remote
	buffer *chunkBuffer
}

type chunkBuffer struct {
	builder  *segment.Builder
	segments []byte
}

func (b *chunkBuffer) finishSegment(format segment.Format) {
	if b.builder.GetRowCount() > 0 {
		b.segments = b.builder.Finish(b.segments, format)
	}
}

func (w *chunkWriter) Add(row *change.Row) error {
	if w.buffer.builder.IsFull() {
		w.buffer.finishSegment(segment.FormatV2)
	}
	return w.buffer.builder.Add(row)
}

// fullChunkBytes leaves room in an attachment for the rows that are not a segment yet. Those have up to
// segment.MaxCellBytes and one row of 16 MiB, and the dictionaries and postings make them up to six times as large.
const fullChunkBytes = replication.MaxAttachmentBytes - 11*segment.MaxCellBytes

// MeasureChunk implements change.MeasuredChunkWriter.
func (w *chunkWriter) MeasureChunk() (byteCount int, isFull bool) {
	byteCount = len(w.buffer.segments) + w.buffer.builder.GetCellBytes()
	return byteCount, byteCount >= fullChunkBytes
}

func (w *chunkWriter) Commit(ctx context.Context, chunk *change.Chunk) error {
	if err := admission.Run(ctx, admission.Bulk, func(*admission.Work) error {
		w.buffer.finishSegment(segment.FormatV2)
		return nil
	}); err != nil {
		return err
	}
	size := len(w.buffer.segments)
	body := appendCommand(w.buffer.segments, commandChunk, chunk)
	body = binary.LittleEndian.AppendUint32(body, wire.ToUint32(len(body)-size))
	w.buffer.segments = body[:size]
	return w.remote.callMethod(ctx, methodCommitChunk, body, nil)
}

func (w *chunkWriter) Close() {
	if w.buffer != nil {
		w.remote.chunkBuffers.release(w.buffer)
		w.buffer = nil
	}
}

// chunkBufferTimeout is how long unused buffers are kept after the last chunk.
const chunkBufferTimeout = 10 * time.Second

// chunkBufferPool keeps buffers for the length of a copy. A sync.Pool loses them at garbage collections,
// and growing them again costs half as much as building the segments.
type chunkBufferPool struct {
	layout *segment.Layout
	mutex  sync.Mutex
	unused []*chunkBuffer
	expiry *time.Timer
}

func (p *chunkBufferPool) acquire(table *schema.Schema) *chunkBuffer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.layout.GetSchema() != table {
		p.layout = segment.NewLayout(table)
	}
	last := len(p.unused) - 1
	if last < 0 {
		return &chunkBuffer{builder: p.layout.NewBuilder()}
	}
	buffer := p.unused[last]
	p.unused, buffer.builder = p.unused[:last], p.layout.ReuseBuilder(buffer.builder)
	return buffer
}

func (p *chunkBufferPool) release(buffer *chunkBuffer) {
	buffer.builder.Reset()
	buffer.segments = buffer.segments[:0]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.unused = append(p.unused, buffer); p.expiry != nil {
		p.expiry.Stop()
	}
	p.expiry = time.AfterFunc(chunkBufferTimeout, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.unused = nil
	})
}
