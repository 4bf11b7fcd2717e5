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
	// maxWriteBatchRatio bounds the memory of an Apply call, which Raft limits by the compressed size.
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

// expandWriteBatches replaces each well-formed commandCompressedWriteBatch with its commandWriteBatch, whose keys
// prefetchRows needs. The replacements are valid until their buffers go to releaseBuffers.
func expandWriteBatches(commands []replication.Command) (buffers []*wire.Writer) {
	for i := range commands {
		data := commands[i].Data
		if len(data) == 0 || commandKind(data[0]) != commandCompressedWriteBatch {
			continue
		}
		size, err := minlz.DecodedLen(data[1:])
		if err != nil || size > minlz.MaxBlockSize {
			continue
		}
		buffer := bufferPool.Get().(*wire.Writer)
		buffers = append(buffers, buffer)
		buffer.Buffer = slices.Grow(append(buffer.Buffer[:0], byte(commandWriteBatch)), size)
		if expanded, err := minlz.AppendDecoded(buffer.Buffer, data[1:]); err == nil {
			commands[i].Data = expanded
		}
	}
	return buffers
}

func releaseBuffers(buffers []*wire.Writer) {
	for _, buffer := range buffers {
		bufferPool.Put(buffer)
	}
}
