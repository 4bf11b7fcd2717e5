package rowstore

import (
	"slices"

	"github.com/minio/minlz"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

const (
	// minCompressedBytes is the size from which a batch is compressed. Each of three Raft logs then writes about half as much.
	minCompressedBytes = 2 << 10
	// maxWriteBatchRatio bounds the rows behind the bytes by which a leader limits its backlog and paces an import.
	maxWriteBatchRatio = 8
)

// compressCommand returns command, or if that is worth it, its message compressed in buffer as a command of compressedKind.
func compressCommand(buffer *wire.Writer, command []byte, compressedKind commandKind) []byte {
	if len(command) < minCompressedBytes || len(command) > minlz.MaxBlockSize {
		return command
	}
	compressed, err := minlz.AppendEncoded(append(buffer.Buffer[:0], byte(compressedKind)), command[1:], minlz.LevelFastest)
	if buffer.Buffer = compressed; err != nil || len(compressed) > len(command)-len(command)/8 {
		return command
	}
	return compressed
}

// compressWriteBatch is compressCommand for a commandWriteBatch.
func compressWriteBatch(command []byte) []byte {
	if compressed := compressCommand(new(wire.Writer), command, commandCompressedWriteBatch); len(command) <= maxWriteBatchRatio*len(compressed) {
		return compressed
	}
	return command
}

func (a *applier) applyCompressedBatch(body []byte) ([]byte, error) {
	buffer := bufferPool.Get().(*wire.Writer)
	defer bufferPool.Put(buffer)
	if err := decompressBatch(buffer, body); err != nil {
		return nil, err
	}
	return a.applyBatch(buffer.Buffer)
}

func decompressBatch(buffer *wire.Writer, body []byte) (err error) {
	if buffer.Buffer, err = minlz.Decode(buffer.Buffer[:cap(buffer.Buffer)], body); err != nil {
		return wire.NewMalformedError("decompress the batch: %v", err)
	}
	return nil
}

// getDecompressedBytes returns the size that command has when it is applied.
func getDecompressedBytes(command []byte) int {
	if isCommandOfKind(command, commandCompressedBatch) || isCommandOfKind(command, commandCompressedWriteBatch) {
		if size, err := minlz.DecodedLen(command[1:]); err == nil && size <= minlz.MaxBlockSize {
			return 1 + size
		}
	}
	return len(command)
}

// expandedCommand is a command whose Data is in buffer until restoreWriteBatches.
type expandedCommand struct {
	command    *replication.Command
	compressed []byte
	buffer     *wire.Writer
}

// expandWriteBatches replaces each well-formed commandCompressedWriteBatch with its commandWriteBatch, whose keys
// prefetchRows needs.
func expandWriteBatches(commands []replication.Command) (expanded []expandedCommand) {
	for i := range commands {
		compressed := commands[i].Data
		if !isCommandOfKind(compressed, commandCompressedWriteBatch) {
			continue
		}
		buffer := bufferPool.Get().(*wire.Writer)
		expanded = append(expanded, expandedCommand{&commands[i], compressed, buffer})
		buffer.Buffer = append(slices.Grow(buffer.Buffer[:0], getDecompressedBytes(compressed)), byte(commandWriteBatch))
		if data, err := minlz.AppendDecoded(buffer.Buffer, compressed[1:]); err == nil {
			commands[i].Data = data
		}
	}
	return expanded
}

func restoreWriteBatches(expanded []expandedCommand) {
	for _, batch := range expanded {
		batch.command.Data = batch.compressed
		bufferPool.Put(batch.buffer)
	}
}
