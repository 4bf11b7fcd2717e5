package search

import (
	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// view is an immutable state of some parts. It is created under the partition's mutex, and read without it.
type view struct {
	memtables []partView
	runs      [][]partView
	// state, appliedIndex and layout are set in a view of the whole partition.
	state        *change.State
	appliedIndex uint64
	layout       *segment.Layout
}

type partView struct {
	part   *part
	masked *maskedRows
	// rows is set for a memtable.
	rows []change.Row
}

func acquireParts(parts []*part) []partView {
	views := make([]partView, len(parts))
	for i, p := range parts {
		views[i] = partView{part: p, masked: p.masked}
		p.masked.viewCount.Add(1)
		if p.memtable != nil {
			views[i].rows = p.memtable.rows
		} else {
			p.file.references.Add(1)
		}
	}
	return views
}

func newView(memtables []*part, runs []*run) *view {
	v := &view{memtables: acquireParts(memtables), runs: make([][]partView, 0, len(runs))}
	for _, r := range runs {
		if len(r.parts) > 0 {
			v.runs = append(v.runs, acquireParts(r.parts))
		}
	}
	return v
}

func (v *view) iterateSegments(yield func(*partView) bool) {
	for _, parts := range v.runs {
		for i := range parts {
			if !yield(&parts[i]) {
				return
			}
		}
	}
}

func (v *view) release() {
	for _, p := range v.memtables {
		p.masked.viewCount.Add(-1)
	}
	for p := range v.iterateSegments {
		p.masked.viewCount.Add(-1)
		p.part.file.release()
	}
}
