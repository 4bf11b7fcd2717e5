package rowstore

import (
	"crypto/rand"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// listNewerCommands returns what a newer release might encode.
func listNewerCommands() map[string][]byte {
	batch := newWriteBatch(1, func() string { return strings.Repeat(rand.Text(), 3) })
	compressed := compressWriteBatch(encodeCommand(commandWriteBatch, batch))
	return map[string][]byte{
		"write with a field":   append(newWriteEntry(0, newPut(1, "")).command, 7),
		"batch with a field":   append(encodeCommand(commandBatch, &change.Batch{}), 7),
		"reset with a field":   append(encodeCommand(commandReset, &change.Reset{}), 7),
		"unknown operation":    newWriteEntry(0, &change.Write{Operation: 99, Key: newKey(0, 1)}).command,
		"unknown handoff step": encodeCommand(commandHandoff, &handoffList{{Kind: 99}}),
		"flags in a boolean":   {byte(commandReceipts), 0, 0, 2},
		"other compression":    {byte(commandCompressedBatch), 200},
		"half a write batch":   compressed[:len(compressed)/2],
		"unknown kind":         {99},
	}
}

func TestReplicaStopsAtACommandThatItCannotDecode(t *testing.T) {
	t.Parallel()
	for name, command := range listNewerCommands() {
		options := newTestOptions(t)
		options.FS, options.OnFatal = vfs.NewMem(), func(error) {}
		replica := openReplica(t, options, change.TotalLog)
		err := replica.Apply([]replication.Command{{Data: command}}, 1)
		if err == nil || failure.Is(err, failure.Corrupt) || replica.AppliedIndex() != 0 {
			t.Errorf("%s: Apply returned %v, and the replica is at index %d", name, err, replica.AppliedIndex())
		}
		_ = replica.engine.Close() // It repeats the error.
	}
}

type encodedCommand []byte

func (c encodedCommand) Encode(out *wire.Writer) { out.Raw(c) }
func (encodedCommand) Decode(in *wire.Reader)    { in.Fail() }

func TestLeaderProposesNoCommandThatItCannotDecode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, nil, nil)
	for name, command := range listNewerCommands() {
		if err := c.call(c.ctx, change.TotalLog, methodPropose, encodedCommand(command), nil); !failure.Is(err, failure.Invalid) {
			t.Fatalf("%s: the proposal returned %v, expected Invalid", name, err)
		}
	}
	_, err := c.write(c.ctx, change.TotalLog, newPut(1, ""))
	requireNoError(t, err)
}
