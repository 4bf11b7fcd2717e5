package rowstore

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// A delta is a version and a schema patch. An update of a few columns of a wide row stores a delta in deltaSpace, and
// leaves the row where it is, in either layer. Pebble composes the deltas of a key into one, and a whole row or a
// tombstone deletes it. A delta sets columns, so applying it to a row that already includes it changes nothing.
// See journal/write-cost.md.
const (
	// A delta makes each lookup of its row read one more key. That pays only for a value
	// of at least minDeltaValueBytes that is minDeltaRatio times as large as the patch.
	minDeltaValueBytes = 192
	minDeltaRatio      = 4
)

var errMalformedDelta = errors.New("a delta is malformed")

func isWorthDelta(patch, value []byte) bool {
	return len(value) >= max(minDeltaValueBytes, minDeltaRatio*len(patch))
}

func appendDelta(dst []byte, version change.Version, patch []byte) []byte {
	out := wire.Writer{Buffer: dst}
	version.Encode(&out)
	return append(out.Buffer, patch...)
}

func decodeDelta(delta []byte) (version change.Version, patch []byte, err error) {
	in := wire.NewReader(delta)
	if version.Decode(in); in.Err() != nil {
		return version, nil, errMalformedDelta
	}
	return version, in.Rest(), nil
}

// composeDeltas appends the delta that has the effect of older, which may be empty, and then newer.
func composeDeltas(dst, older, newer []byte) ([]byte, error) {
	if len(older) == 0 {
		return append(dst, newer...), nil
	}
	_, olderPatch, olderErr := decodeDelta(older)
	version, newerPatch, newerErr := decodeDelta(newer)
	if olderErr != nil || newerErr != nil {
		return dst, errMalformedDelta
	}
	composed, err := schema.ComposePatches(appendDelta(dst, version, nil), olderPatch, newerPatch)
	if err != nil {
		err = fmt.Errorf("%w: %w", errMalformedDelta, err)
	}
	return composed, err
}

// rowPatcher applies deltas to stored rows.
type rowPatcher struct {
	schema *schema.Schema
	buffer []byte
}

// applyDelta returns stored with delta applied, which is valid until the next call.
// It returns stored itself if delta is empty, or if stored is absent or a tombstone.
func (p *rowPatcher) applyDelta(stored, delta []byte) ([]byte, error) {
	if len(delta) == 0 {
		return stored, nil
	}
	var row change.Row
	if err := decodeStoredRow(stored, &row); err != nil || row.Deleted {
		return stored, err
	}
	version, patch, err := decodeDelta(delta)
	if err == nil {
		header := appendStoredRow(p.buffer[:0], &change.Row{Shard: row.Shard, Version: version})
		p.buffer, err = p.schema.ApplyPatch(header, row.Value, patch)
	}
	if err != nil {
		return nil, fmt.Errorf("apply the delta of version %s to the row of version %s: %w", version, row.Version, err)
	}
	return p.buffer, nil
}

// updateRow is applyDelta with the result in the memory of stored.
func (p *rowPatcher) updateRow(stored, delta []byte) ([]byte, error) {
	if len(delta) == 0 {
		return stored, nil
	}
	patched, err := p.applyDelta(stored, delta)
	return append(stored[:0], patched...), err
}

// deltaMerger has the default merger's name, because Pebble opens no store or sstable written with another name.
// Format 1 has no merge operand, so the default's behavior is never needed.
var deltaMerger = &pebble.Merger{
	Name: pebble.DefaultMerger.Name,
	Merge: func(_, delta []byte) (pebble.ValueMerger, error) {
		composer := composerPool.Get().(*deltaComposer)
		composer.composed = append(composer.composed[:0], delta...)
		return composer, nil
	},
}

var composerPool = sync.Pool{New: func() any { return new(deltaComposer) }}

// deltaComposer implements pebble.ValueMerger.
type deltaComposer struct{ composed, spare []byte }

func (c *deltaComposer) MergeNewer(delta []byte) error { return c.setComposed(c.composed, delta) }

func (c *deltaComposer) MergeOlder(delta []byte) error { return c.setComposed(delta, c.composed) }

func (c *deltaComposer) setComposed(older, newer []byte) error {
	composed, err := composeDeltas(c.spare[:0], older, newer)
	c.composed, c.spare = composed, c.composed
	return err
}

func (c *deltaComposer) Finish(bool) ([]byte, io.Closer, error) { return c.composed, c, nil }

func (c *deltaComposer) Close() error {
	composerPool.Put(c)
	return nil
}
