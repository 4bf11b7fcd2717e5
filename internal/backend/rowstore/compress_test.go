package rowstore

import (
	"bytes"
	"crypto/rand"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func newWriteBatch(sequence uint64, newText func() string) *change.WriteBatch {
	batch := &change.WriteBatch{Request: change.RequestID{Sequence: sequence}}
	for id := range int64(100) {
		batch.Rows = append(batch.Rows, change.Row{Key: newKey(0, id), Value: newValue(newText())})
	}
	return batch
}

func TestCompressedWriteBatchesReplaceRows(t *testing.T) {
	t.Parallel()
	replica := startReplica(t, change.TotalLog)
	for sequence := range uint64(3) {
		batch := newWriteBatch(sequence+1, func() string { return strings.Repeat(rand.Text(), 3) })
		command := compressWriteBatch(encodeCommand(commandWriteBatch, batch))
		if commandKind(command[0]) != commandCompressedWriteBatch {
			t.Fatalf("the command has kind %d, expected %d", command[0], commandCompressedWriteBatch)
		}
		replica.mustApply(testEntry{command: command})
		rows := replica.listRows()
		for _, expected := range batch.Rows {
			if actual := rows[string(expected.Key)]; !bytes.Equal(actual.Value, expected.Value) {
				t.Fatalf("row %x is %q, expected %q", expected.Key, actual.Value, expected.Value)
			}
		}
	}
}

func TestWriteBatchThatWouldExpandTooMuchIsNotCompressed(t *testing.T) {
	t.Parallel()
	command := encodeCommand(commandWriteBatch, newWriteBatch(1, func() string { return strings.Repeat("x", 1000) }))
	if actual := compressWriteBatch(command); !bytes.Equal(actual, command) {
		t.Fatalf("the command of %d bytes became %d bytes", len(command), len(actual))
	}
}
