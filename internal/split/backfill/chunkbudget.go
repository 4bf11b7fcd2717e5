package backfill

import (
	"math"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// minChunkBudgetBytes is about what the chunk writers need however few rows they have.
const minChunkBudgetBytes = 32 << 20

// chunkBudget ends a task's range once its chunks are as large as a sink or the node allows.
// Task.MaxBytes alone does not bound them, because an index can be several times as large as its rows.
type chunkBudget struct {
	// writers has nil for a writer whose chunk is about as large as its rows.
	writers    []change.MeasuredChunkWriter
	byteCounts []int
	freeBytes  int
	isFull     bool
}

// newChunkBudget allows for the scanned rows in the tables' chunks, and for half as much again in the index.
func newChunkBudget(task Task, writers []change.ChunkWriter) *chunkBudget {
	b := &chunkBudget{writers: make([]change.MeasuredChunkWriter, len(writers)), byteCounts: make([]int, len(writers))}
	for i, writer := range writers {
		b.writers[i], _ = writer.(change.MeasuredChunkWriter)
	}
	for _, maxBytes := range task.MaxBytes {
		b.freeBytes += maxBytes + maxBytes/2
	}
	if b.freeBytes = max(b.freeBytes, minChunkBudgetBytes); len(task.MaxBytes) == 0 {
		b.freeBytes = math.MaxInt
	}
	return b
}

// measureWriter follows each row that the writer at index gets.
func (b *chunkBudget) measureWriter(index int) {
	if b.writers[index] == nil {
		return
	}
	byteCount, isFull := b.writers[index].MeasureChunk()
	b.freeBytes, b.byteCounts[index] = b.freeBytes-(byteCount-b.byteCounts[index]), byteCount
	b.isFull = b.isFull || isFull || b.freeBytes <= 0
}
