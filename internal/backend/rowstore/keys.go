package rowstore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// formatVersion covers the keys and values of both layers, the commands and the snapshot stream.
const formatVersion = 1

// deltaFormatVersion adds deltaSpace, and change.Record.ChangedColumns in the change log.
// A table's progress has it from the commandUpgradeFormat that its leader proposes.
const deltaFormatVersion = 2

// keySpace is the first byte of a key in the live layer. The group (4 bytes) follows, and then what each space names.
type keySpace byte

const (
	// progressSpace has nothing more in its key. The value is a progress.
	progressSpace keySpace = iota + 1
	// shardSpace has nothing more in its key. The value is State.Shards.
	shardSpace
	// journalSpace: slot (4). The value is a list of receipts.
	journalSpace
	// overflowSpace: generation (4) | shard (2) | session (16). The value is a receipt.
	overflowSpace
	// sampleSpace: row key. The value is empty, or the size of a wide row (uvarint).
	sampleSpace
	// tombstoneSpace: shard (2) | epoch (4) | position (8) | row key. There is no value.
	tombstoneSpace
	// rowSpace: row key. The value is a stored row.
	rowSpace
	// deltaSpace: row key. The value is the delta of the row in either layer.
	deltaSpace
)

const (
	livePrefixBytes = 5
	// A key in the base layer is: group (4) | generation (4) | row key. Each Reset with Discard starts a generation.
	basePrefixBytes     = 8
	tombstoneLabelBytes = 14
	// maxTombstoneBytes bounds a stored row without a value.
	maxTombstoneBytes = 3 * binary.MaxVarintLen64
)

var identityKey = []byte{0}

func appendLivePrefix(dst []byte, space keySpace, group uint32) []byte {
	return binary.BigEndian.AppendUint32(append(dst, byte(space)), group)
}

func appendLiveKey(dst []byte, space keySpace, group uint32, key []byte) []byte {
	return append(appendLivePrefix(dst, space, group), key...)
}

func appendBaseKey(dst []byte, group, generation uint32, key []byte) []byte {
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(dst, group), generation), key...)
}

func appendTombstoneKey(dst []byte, group uint32, shard int, version change.Version, key []byte) []byte {
	dst = binary.BigEndian.AppendUint16(appendLivePrefix(dst, tombstoneSpace, group), uint16(shard))
	dst = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(dst, version.Epoch), version.Position)
	return append(dst, key...)
}

func getLiveSpan(space keySpace, group uint32) pebble.KeyRange {
	return pebble.KeyRange{Start: appendLivePrefix(nil, space, group), End: appendLivePrefix(nil, space, group+1)}
}

// listLiveSpans returns all of a group's keys in the live layer, in order.
func listLiveSpans(group uint32) []pebble.KeyRange {
	var spans []pebble.KeyRange
	for space := progressSpace; space <= deltaSpace; space++ {
		spans = append(spans, getLiveSpan(space, group))
	}
	return spans
}

func getBaseSpan(group, generation uint32) pebble.KeyRange {
	return pebble.KeyRange{Start: appendBaseKey(nil, group, generation, nil), End: appendBaseKey(nil, group, generation+1, nil)}
}

// getAllBaseSpan returns the keys of every generation.
func getAllBaseSpan(group uint32) pebble.KeyRange {
	return pebble.KeyRange{Start: binary.BigEndian.AppendUint32(nil, group), End: binary.BigEndian.AppendUint32(nil, group+1)}
}

// newIteratorOptions returns the bounds of the row keys in keys, within span, whose Start is their prefix.
func newIteratorOptions(span pebble.KeyRange, keys change.KeyRange) *pebble.IterOptions {
	options := &pebble.IterOptions{LowerBound: slices.Concat(span.Start, keys.Start), UpperBound: span.End}
	if len(keys.End) != 0 {
		options.UpperBound = slices.Concat(span.Start, keys.End)
	}
	if bytes.Compare(options.UpperBound, options.LowerBound) < 0 {
		options.UpperBound = options.LowerBound
	}
	return options
}

// appendStoredRow appends: 2*shard + is deleted (uvarint) | version | value.
func appendStoredRow(dst []byte, row *change.Row) []byte {
	out := wire.Writer{Buffer: dst}
	if row.Deleted {
		out.Int(2*row.Shard + 1)
	} else {
		out.Int(2 * row.Shard)
	}
	row.Version.Encode(&out)
	out.Raw(row.Value)
	return out.Buffer
}

// decodeStoredRow sets all of row but Key. Empty input is an absent row, which decodes as a tombstone of version zero.
func decodeStoredRow(stored []byte, row *change.Row) error {
	if len(stored) == 0 {
		row.Deleted, row.Version, row.Value = true, change.Version{}, nil
		return nil
	}
	in := wire.NewReader(stored)
	label := in.Bounded(2*change.MaxShardCount - 1)
	row.Shard, row.Deleted = int(label/2), label%2 == 1
	row.Version.Decode(in)
	if row.Value = in.Rest(); in.Err() != nil {
		return fmt.Errorf("the stored row with key %x has a malformed header", row.Key)
	}
	return nil
}
