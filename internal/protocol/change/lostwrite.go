package change

import (
	"bytes"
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

// JumpLister is a Store whose State lacks Jumps. Its own tables save the writes that it has lost.
type JumpLister interface {
	// ListJumps returns the ranges of positions that the log has lost.
	ListJumps(ctx context.Context) ([]Jump, error)
}

// RowReplica is a Replica whose rows can be read by key, even while its store is incomplete or behind.
type RowReplica interface {
	Replica
	// ReadStoredRows returns the live rows of keys, which are sorted. It is at least as new as the call.
	ReadStoredRows(ctx context.Context, keys [][]byte) ([]Row, error)
}

// SavedWrites is rows and deletes of a sink that its write side lacks, and that a repair is about to discard.
type SavedWrites struct {
	Target *Target
	Rows   []Row
	// IsUncertain means that the sink may instead have missed the write side's later change to each row.
	IsUncertain bool
}

// CollectRowPages returns a function that appends the rows of an encoded RowPage to *rows.
func CollectRowPages(rows *[]Row) func([]byte) error {
	return func(item []byte) error {
		var page RowPage
		err := wire.Unmarshal(bytes.Clone(item), &page)
		*rows = append(*rows, page.Rows...)
		return err
	}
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
