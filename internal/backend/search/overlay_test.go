package search

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// columnOverlay is the write path of a rejected design; see journal/search-scaling.md. A patch leaves its row where it
// is, and keeps the version and the changed columns in memory. A full overlay is folded into its most patched segment.
// The prototype neither stores nor searches the overlay, so its costs are a lower bound.
type columnOverlay struct {
	patches    map[*part]map[int]columnPatch
	patchCount int
}

type columnPatch struct {
	version change.Version
	cells   [24]byte
}

// maxPatchCount takes as much memory as a memtable with its blocks.
const maxPatchCount = maxMemtableRows * memtableRowBytes / 48

// addPatch reports whether the record's row is live in a segment.
func (o *columnOverlay) addPatch(x *index, record *change.Record) bool {
	stored, isFound := x.findRow(record.Key, segment.HashKey(record.Key))
	if !isFound || stored.part.segment == nil || stored.part.segment.GetTombstones().Contains(stored.row) {
		return false
	}
	if o.patches[stored.part] == nil {
		o.patches[stored.part] = map[int]columnPatch{}
	}
	patches, patch := o.patches[stored.part], columnPatch{version: record.Version}
	copy(patch.cells[:], record.Value)
	o.patchCount -= len(patches)
	patches[stored.row] = patch
	o.patchCount += len(patches)
	return true
}

// planFold is the argument of moveRows. Segments that were merged meanwhile count as folded.
func (o *columnOverlay) planFold(x *index) (*view, *run) {
	for patched, patches := range o.patches {
		if patched.isDropped {
			o.patchCount -= len(patches)
			delete(o.patches, patched)
		}
	}
	if o.patchCount <= maxPatchCount {
		return nil, nil
	}
	chosen := slices.MaxFunc(slices.Collect(maps.Keys(o.patches)), func(a, b *part) int {
		return len(o.patches[a]) - len(o.patches[b])
	})
	o.patchCount -= len(o.patches[chosen])
	delete(o.patches, chosen)
	target := x.runs[slices.IndexFunc(x.runs, func(r *run) bool { return slices.Contains(r.parts, chosen) })]
	return newView(nil, []*run{{parts: []*part{chosen}}}), target
}

// BenchmarkColumnOverlay is BenchmarkStream in which patches are 55% of the puts. Run it with -benchtime 4000000x.
func BenchmarkColumnOverlay(b *testing.B) {
	for _, hasOverlay := range []bool{false, true} {
		b.Run(fmt.Sprint("overlay=", hasOverlay), func(b *testing.B) {
			if b.N == 1 {
				return // Filling the replica for the trial run can take minutes.
			}
			r, overlay := newFilledReplica(b), columnOverlay{patches: map[*part]map[int]columnPatch{}}
			entries, random := r.encodeChanges(b.N, 0.8), rand.New(rand.NewPCG(1, 1))
			writtenBytes, start := &r.options.FS.(*countingFS).writtenBytes, getProcessCPU()
			writtenBytes.Store(0)
			for _, entry := range entries {
				batch, err := decodeCommand(entry.command)
				requireNoError(b, err)
				requireNoError(b, r.runLocked(func() error {
					for _, record := range batch.(*change.Batch).Records {
						isPatch := record.Kind == change.RecordPut && random.Float64() < 0.55
						if !hasOverlay || !isPatch || !overlay.addPatch(&r.index, &record) {
							r.index.putRow(record.ToRow())
						}
					}
					r.publishChange()
					return nil
				}))
				requireNoError(b, r.waitUntil(b.Context(), func() bool { return !r.index.hasFlushBacklog() }))
				for overlay.patchCount > maxPatchCount {
					_, err := r.moveRows(func() (*view, *run) { return overlay.planFold(&r.index) })
					requireNoError(b, err)
				}
			}
			r.waitUntilIdle()
			b.ReportMetric(float64(getProcessCPU()-start)/float64(b.N), "cpu-ns/change")
			b.ReportMetric(float64(writtenBytes.Load())/float64(b.N), "B/change")
		})
	}
}
