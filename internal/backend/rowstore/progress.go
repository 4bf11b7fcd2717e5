package rowstore

import (
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// noHold is the hold of a log that no reader retains.
const noHold = math.MaxUint64

// progress is the metadata that every batch of a table commits. State.Shards has a key of its own, since it rarely changes.
type progress struct {
	appliedIndex uint64
	state        change.State
	// generation is that of the table's keys in the base layer.
	generation uint32
	// hold is the position of the last Retain, or noHold.
	hold     uint64
	receipts receiptProgress
	estimates
	// writesDeltas means that the table is in deltaFormatVersion.
	writesDeltas bool
}

// estimates may differ between replicas. No result depends on them.
type estimates struct {
	rowCount, tombstoneCount int64
	// baseRowCount is the rows in the base layer. It is 0 only if nothing was ingested in this generation.
	baseRowCount int64
	// unsweptCount is the live writes since superseded base rows were last deleted.
	unsweptCount int64
	// writtenCount and writtenBytes give the mean row size.
	writtenCount, writtenBytes int64
}

func (p *progress) listCounters() [10]*int64 {
	return [...]*int64{
		&p.rowCount, &p.tombstoneCount, &p.baseRowCount, &p.unsweptCount, &p.writtenCount, &p.writtenBytes,
		&p.receipts.slotCount, &p.receipts.journaledCount, &p.receipts.overflowCounts[0], &p.receipts.overflowCounts[1],
	}
}

func (p *progress) Encode(out *wire.Writer) {
	out.Uvarint(p.appliedIndex)
	out.Uvarint(uint64(p.generation))
	out.Uvarint(p.hold)
	out.Uvarint(uint64(p.receipts.generation))
	for _, counter := range p.listCounters() {
		out.Uvarint(uint64(max(*counter, 0)))
	}
	state := p.state
	state.Shards = nil
	state.Encode(out)
	out.Extension("format 2", p.writesDeltas)
}

func (p *progress) Decode(in *wire.Reader) {
	p.appliedIndex = in.Uvarint()
	p.generation = uint32(in.Bounded(math.MaxUint32))
	p.hold = in.Uvarint()
	p.receipts.generation = uint32(in.Bounded(math.MaxUint32))
	for _, counter := range p.listCounters() {
		*counter = int64(in.Bounded(math.MaxInt64))
	}
	p.state.Decode(in)
	p.writesDeltas = in.Extension("format 2")
}

func (p *progress) upgradeFormat(version *number) ([]byte, error) {
	if *version != deltaFormatVersion {
		return nil, wire.NewMalformedError("storage format %d is unknown", *version)
	}
	p.writesDeltas = true
	return nil, nil
}

// readProgress returns the group's progress as iterator sees it, or nil if there is none.
func readProgress(iterator *pebble.Iterator, group uint32) (*progress, error) {
	var stored progress
	for _, space := range []keySpace{progressSpace, shardSpace} {
		if !iterator.SeekPrefixGE(appendLivePrefix(nil, space, group)) {
			return nil, iterator.Error()
		}
		value, err := iterator.ValueAndErr()
		if err != nil {
			return nil, err
		}
		// The decoded ranges alias the input.
		in := wire.NewReader(append([]byte(nil), value...))
		if space == progressSpace {
			stored.Decode(in)
		} else {
			stored.state.Shards = wire.DecodeList[change.ShardState](in, nil)
		}
		if err := in.Finish(); err != nil {
			return nil, fmt.Errorf("the progress of group %d: %w", group, err)
		}
	}
	return &stored, nil
}

// hasEqualShards reports whether nothing changed from a to b. It relies on RangeSet being immutable.
func hasEqualShards(a, b []change.ShardState) bool {
	if len(a) != len(b) {
		return false
	}
	for i := range a {
		x, y := &a[i], &b[i]
		if x.Ownership != y.Ownership || x.Floor != y.Floor || x.HasRows != y.HasRows || x.Stale != y.Stale ||
			x.Recovery != y.Recovery || x.Lifecycle != y.Lifecycle ||
			x.NeedsReceipts != y.NeedsReceipts || len(x.Copied) != len(y.Copied) || len(x.Copied) > 0 && &x.Copied[0] != &y.Copied[0] {
			return false
		}
	}
	return true
}
