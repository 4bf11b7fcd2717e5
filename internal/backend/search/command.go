package search

import (
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// commandKind is the first byte of a replicated command, and a message follows it. The values are stored in the replication log.
type commandKind byte

const (
	commandJoin    commandKind = iota + 1 // change.Join
	commandBatch                          // change.Batch of projected rows
	commandChunk                          // change.Chunk, with the segments, if any, as the attachment
	commandPatch                          // change.Patch of projected rows
	commandReset                          // change.Reset
	commandCollect                        // versionList of the limits for change.State.RaiseFloor
	commandRestart                        // change.Restart
	commandAmend                          // change.Amendment
)

// versionList is a point in the history of each of some shards.
type versionList []change.ShardVersion

func (l *versionList) Encode(out *wire.Writer) { wire.EncodeList(out, *l) }

func (l *versionList) Decode(in *wire.Reader) { *l = wire.DecodeList(in, *l) }

func appendCommand(dst []byte, kind commandKind, message wire.Message) []byte {
	out := wire.Writer{Buffer: append(dst, byte(kind))}
	message.Encode(&out)
	return out.Buffer
}

// EncodeRestart returns the command for change.State.ApplyRestart.
func EncodeRestart(restart *change.Restart) []byte {
	return appendCommand(nil, commandRestart, restart)
}

// decodeCommand returns the command's message, which aliases data.
func decodeCommand(data []byte) (wire.Message, error) {
	in := wire.NewReader(data)
	var message wire.Message
	switch kind := commandKind(in.Byte()); kind {
	case commandJoin:
		message = &change.Join{}
	case commandBatch:
		message = &change.Batch{}
	case commandChunk:
		message = &change.Chunk{}
	case commandPatch:
		message = &change.Patch{}
	case commandReset:
		message = &change.Reset{}
	case commandCollect:
		message = &versionList{}
	case commandRestart:
		message = &change.Restart{}
	case commandAmend:
		message = &change.Amendment{}
	default:
		return nil, failure.New(failure.Invalid, "unknown search command kind %d", kind)
	}
	message.Decode(in)
	return message, in.Finish()
}

// rowChecker keeps an error for the first malformed row.
type rowChecker struct {
	table *schema.Schema
	cells [][]byte
	err   error
}

func (c *rowChecker) check(key, value []byte) {
	var err error
	if c.cells, err = c.table.DecodeCells(c.cells, key, value); err != nil && c.err == nil {
		c.err = failure.New(failure.Invalid, "row %s: %v", c.table.FormatKey(key), err)
	}
}
