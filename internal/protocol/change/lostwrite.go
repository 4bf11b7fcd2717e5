package change

import (
	"context"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// LostWriteSink is a Sink that can list the writes which a repair after lost commits would discard (R13).
type LostWriteSink interface {
	// ScanLostWrites passes each stored row and tombstone that scan matches to receive, even if the copy is incomplete.
	// It needs cluster version 3.
	ScanLostWrites(ctx context.Context, scan *LostWriteScan, receive func([]Row) error) error
}

// LostWriteScan selects the writes to Shards whose positions the log of their write side has lost.
type LostWriteScan struct {
	// Shards is sorted.
	Shards []int
	// Tables has the states of those logs, read after the sink's.
	Tables []State
}

// Matches reports whether the write to shard with version is selected.
func (s *LostWriteScan) Matches(shard int, version Version) bool {
	isLost := false
	for i := range s.Tables {
		table := &s.Tables[i]
		if table.Self == OwnerLog(shard, version.Epoch) {
			isLost = table.HasLost(version.Position)
		} else if held := table.FindShard(shard); held != nil && table.Owns(held) && !held.Recovery.LastChange.Less(version) {
			return false // That table had the write when it took the shard.
		}
	}
	return isLost && slices.Contains(s.Shards, shard)
}

// Encode implements wire.Message.
func (s *LostWriteScan) Encode(out *wire.Writer) {
	EncodeShards(out, s.Shards)
	wire.EncodeList(out, s.Tables)
}

// Decode implements wire.Message.
func (s *LostWriteScan) Decode(in *wire.Reader) {
	s.Shards = DecodeShards(in)
	s.Tables = wire.DecodeList[State](in, nil)
}

// DecodeRowPages returns a function that passes the rows of an encoded RowPage to receive.
func DecodeRowPages(receive func([]Row) error) func([]byte) error {
	var page RowPage
	return func(item []byte) error {
		if err := wire.Unmarshal(item, &page); err != nil {
			return err
		}
		return receive(page.Rows)
	}
}
