package change

import (
	"github.com/tablesplit/tablesplit/internal/wire"
)

// Encode implements wire.Message.
func (s *State) Encode(out *wire.Writer) {
	encodeLogID(out, s.Self)
	out.Uvarint(s.Head)
	wire.EncodeList(out, s.Cursors)
	wire.EncodeList(out, s.Shards)
	out.Uvarint(s.EchoedChangeCount)
}

// Decode implements wire.Message.
func (s *State) Decode(in *wire.Reader) {
	s.Self = decodeLogID(in)
	s.Head = in.Uvarint()
	s.Cursors = wire.DecodeList(in, s.Cursors)
	s.Shards = wire.DecodeList(in, s.Shards)
	s.EchoedChangeCount = in.Uvarint()
}

// Encode implements wire.Message.
func (c *Cursor) Encode(out *wire.Writer) {
	encodeLogID(out, c.Log)
	out.Uvarint(c.Position)
	out.Uvarint(c.ReaderTerm)
}

// Decode implements wire.Message.
func (c *Cursor) Decode(in *wire.Reader) {
	c.Log = decodeLogID(in)
	c.Position = in.Uvarint()
	c.ReaderTerm = in.Uvarint()
}

// Encode implements wire.Message.
func (s *ShardState) Encode(out *wire.Writer) {
	s.Ownership.Encode(out)
	s.Floor.Encode(out)
	wire.EncodeList(out, s.Copied)
	out.Bool(s.HasRows)
	out.Bool(s.Stale)
	out.Bool(s.NeedsReceipts)
}

// Decode implements wire.Message.
func (s *ShardState) Decode(in *wire.Reader) {
	s.Ownership.Decode(in)
	s.Floor.Decode(in)
	s.Copied = wire.DecodeList[KeyRange](in, nil)
	s.HasRows = in.Bool()
	s.Stale = in.Bool()
	s.NeedsReceipts = in.Bool()
}
