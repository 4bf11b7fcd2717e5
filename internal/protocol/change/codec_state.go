package change

import (
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// Flags announce the fields of cluster version 2, so a State without them has the encoding of version 1.
const (
	// These share the uvarint of State.Self.
	stateSelfMask  = 1<<16 - 1
	stateFlagJumps = 1 << 16
	// stateFlagDescription and shardFlagLoss need cluster version 4.
	stateFlagDescription = 1 << 17
	// These share the byte of ShardState.NeedsReceipts.
	shardFlagNeedsReceipts = 1
	shardFlagRecovery      = 2
	shardFlagLoss          = 4
)

func selectFlag(flag uint64, isSet bool) uint64 {
	if isSet {
		return flag
	}
	return 0
}

// Encode implements wire.Message.
func (s *State) Encode(out *wire.Writer) {
	out.Uvarint(uint64(s.Self-NoLog) | selectFlag(stateFlagJumps, len(s.Jumps) > 0) |
		selectFlag(stateFlagDescription, s.Description != ""))
	if s.Description != "" {
		out.String(s.Description)
	}
	if len(s.Jumps) > 0 {
		wire.EncodeList(out, s.Jumps)
	}
	out.Uvarint(s.Head)
	wire.EncodeList(out, s.Cursors)
	wire.EncodeList(out, s.Shards)
	out.Uvarint(s.EchoedChangeCount)
}

// Decode implements wire.Message.
func (s *State) Decode(in *wire.Reader) {
	header := in.Bounded(stateSelfMask | stateFlagJumps | stateFlagDescription)
	if s.Self, s.Jumps = LogID(header&stateSelfMask)+NoLog, nil; s.Self >= MaxShardCount {
		in.Fail()
	}
	if s.Description = ""; header&stateFlagDescription != 0 {
		s.Description = string(in.Bytes())
	}
	if header&stateFlagJumps != 0 {
		s.Jumps = wire.DecodeList[Jump](in, nil)
	}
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
	hasRecovery := s.Recovery != Recovery{}
	out.Uvarint(selectFlag(shardFlagNeedsReceipts, s.NeedsReceipts) | selectFlag(shardFlagRecovery, hasRecovery) |
		selectFlag(shardFlagLoss, len(s.CopiedBeforeLoss) > 0))
	if len(s.CopiedBeforeLoss) > 0 {
		wire.EncodeList(out, s.CopiedBeforeLoss)
	}
	if hasRecovery {
		s.Recovery.Encode(out)
	}
	s.Lifecycle.Encode(out)
}

// Decode implements wire.Message.
func (s *ShardState) Decode(in *wire.Reader) {
	s.Ownership.Decode(in)
	s.Floor.Decode(in)
	s.Copied = wire.DecodeList[KeyRange](in, nil)
	s.HasRows = in.Bool()
	s.Stale = in.Bool()
	flags := in.Bounded(shardFlagNeedsReceipts | shardFlagRecovery | shardFlagLoss)
	if s.CopiedBeforeLoss = nil; flags&shardFlagLoss != 0 {
		s.CopiedBeforeLoss = wire.DecodeList[KeyRange](in, nil)
	}
	s.NeedsReceipts, s.Recovery = flags&shardFlagNeedsReceipts != 0, Recovery{}
	if flags&shardFlagRecovery != 0 {
		s.Recovery.Decode(in)
	}
	s.Lifecycle.Decode(in)
}
