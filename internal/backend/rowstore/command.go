package rowstore

import (
	"math"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// commandKind is the first byte of a command in the Raft log. The comment on each kind names the message that follows.
type commandKind byte

const (
	commandWrite                commandKind = iota + 1 // the shard (uvarint), a rowHint and a change.Write
	commandWriteBatch                                  // change.WriteBatch, with each row's Shard set
	commandBatch                                       // change.Batch
	commandJoin                                        // change.Join
	commandChunk                                       // chunkCommand, with the sstable as the attachment
	commandPatch                                       // change.Patch
	commandReset                                       // change.Reset
	commandReceipts                                    // change.ReceiptPage
	commandHandoff                                     // list of change.Handoff
	commandRelease                                     // list of change.Ownership
	commandHold                                        // number: the position to retain after, or noHold
	commandRaiseFloors                                 // list of change.ShardVersion
	commandRotateReceipts                              // number: the generation to end
	commandCompressedBatch                             // change.Batch as a MinLZ block
	commandCompressedWriteBatch                        // the change.WriteBatch of a commandWriteBatch as a MinLZ block
	commandRestart                                     // change.Restart
	commandAmend                                       // change.Amendment
	commandUpgradeFormat                               // number: deltaFormatVersion
)

func isCommandOfKind(command []byte, kind commandKind) bool {
	return len(command) > 0 && commandKind(command[0]) == kind
}

func encodeCommand(kind commandKind, message wire.Message) []byte {
	out := wire.Writer{Buffer: []byte{byte(kind)}}
	message.Encode(&out)
	return out.Buffer
}

type messagePointer[T any] interface {
	*T
	wire.Message
}

// list is a slice of messages as one message.
type list[T any, P messagePointer[T]] []T

func (l *list[T, P]) Encode(out *wire.Writer) { wire.EncodeList[T, P](out, *l) }

func (l *list[T, P]) Decode(in *wire.Reader) { *l = wire.DecodeList[T, P](in, *l) }

type (
	handoffList   = list[change.Handoff, *change.Handoff]
	ownershipList = list[change.Ownership, *change.Ownership]
	versionList   = list[change.ShardVersion, *change.ShardVersion]
	rangeList     = list[change.KeyRange, *change.KeyRange]
)

type number uint64

func (n *number) Encode(out *wire.Writer) { out.Uvarint(uint64(*n)) }

func (n *number) Decode(in *wire.Reader) { *n = number(in.Uvarint()) }

type keyList [][]byte

func (l *keyList) Encode(out *wire.Writer) { change.EncodeKeys(out, *l) }

func (l *keyList) Decode(in *wire.Reader) { *l = change.DecodeKeys(in) }

type shardList []int

func (l *shardList) Encode(out *wire.Writer) { change.EncodeShards(out, *l) }

func (l *shardList) Decode(in *wire.Reader) { *l = change.DecodeShards(in) }

// chunkCommand describes the sstable of a chunk.
type chunkCommand struct {
	change.Chunk
	// generation is that of the sstable's keys.
	generation         uint32
	rowCount, rowBytes uint64
	// samples is the keys of the rows for which isSampled holds.
	samples keyList
}

func (c *chunkCommand) Encode(out *wire.Writer) {
	c.Chunk.Encode(out)
	out.Uvarint(uint64(c.generation))
	out.Uvarint(c.rowCount)
	out.Uvarint(c.rowBytes)
	c.samples.Encode(out)
}

func (c *chunkCommand) Decode(in *wire.Reader) {
	c.Chunk.Decode(in)
	c.generation = uint32(in.Bounded(math.MaxUint32))
	c.rowCount, c.rowBytes = in.Uvarint(), in.Uvarint()
	c.samples.Decode(in)
}

// stateReply answers methodWaitState.
type stateReply struct {
	generation uint32
	state      change.State
}

func (r *stateReply) Encode(out *wire.Writer) {
	out.Uvarint(uint64(r.generation))
	r.state.Encode(out)
}

func (r *stateReply) Decode(in *wire.Reader) {
	r.generation = uint32(in.Bounded(math.MaxUint32))
	r.state.Decode(in)
}

// appendWriteCommand appends the command for an encoded change.Write.
func appendWriteCommand(dst []byte, shard int, hint *rowHint, body []byte) []byte {
	out := wire.Writer{Buffer: append(dst, byte(commandWrite))}
	out.Int(shard)
	hint.Encode(&out)
	return append(out.Buffer, body...)
}

func decodeWriteCommand(body []byte, hint *rowHint, write *change.Write) (shard int, err error) {
	in := wire.NewReader(body)
	shard = in.Int()
	hint.Decode(in)
	write.Decode(in)
	return shard, in.Finish()
}
