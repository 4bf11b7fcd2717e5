package search

import (
	"slices"

	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
)

// merge moves the rows of several runs into one, a segment at a time. Each step is complete in itself, so a merge is not stored.
type merge struct {
	inputs []*run
	output *run
}

func (m *merge) countRemainingRows() (count int) {
	for _, r := range m.inputs {
		count += r.countCurrentRows()
	}
	return count
}

// planMergeStep returns the sources of the next segment to build and the run that it belongs in, or nil if there is no work.
// The smallest merge goes first, so a long one does not let small runs accumulate.
func (x *index) planMergeStep(sizes limits) (*view, *run) {
	x.merges = slices.DeleteFunc(x.merges, func(m *merge) bool {
		if m.countRemainingRows() > 0 {
			return false
		}
		for _, r := range append(m.inputs, m.output) {
			r.isMerging = false
		}
		return true
	})
	x.runs = slices.DeleteFunc(x.runs, func(r *run) bool { return len(r.parts) == 0 && !r.isMerging })
	x.startMerges(sizes)
	if len(x.merges) > 0 {
		smallest := slices.MinFunc(x.merges, func(a, b *merge) int { return a.countRemainingRows() - b.countRemainingRows() })
		return newView(nil, smallest.inputs), smallest.output
	}
	for _, r := range x.runs {
		if parts := r.findRewrite(sizes); parts != nil {
			return newView(nil, []*run{{parts: parts}}), r
		}
	}
	return nil, nil
}

// startMerges starts a merge for each size tier that has mergeFanIn runs. That bounds the runs that a key lookup probes.
func (x *index) startMerges(sizes limits) {
	var tiers [][]*run
	for _, r := range x.runs {
		if r.isMerging {
			continue
		}
		tier, rowCount := 0, r.countCurrentRows()
		for limit := sizes.memtableRows * 3 / 2; rowCount > limit; limit *= sizes.mergeFanIn {
			tier++
		}
		for len(tiers) <= tier {
			tiers = append(tiers, nil)
		}
		tiers[tier] = append(tiers[tier], r)
	}
	for _, inputs := range tiers {
		if len(inputs) >= sizes.mergeFanIn {
			started := &merge{inputs: inputs, output: &run{isMerging: true}}
			for _, r := range inputs {
				r.isMerging = true
			}
			x.insertRun(slices.Index(x.runs, inputs[0]), started.output)
			x.merges = append(x.merges, started)
		}
	}
}

// longRunParts is the length from which the number of segments starts to matter to queries.
// A shorter run keeps its chunks unless they are tiny, because every replica would build them again.
const longRunParts = 1024

// findRewrite returns adjacent parts that fit in one segment and are worth the rewrite: many small ones, or one that is mostly masked.
func (r *run) findRewrite(sizes limits) []*part {
	minPartCount := sizes.mergeFanIn * sizes.mergeFanIn
	if len(r.parts) > longRunParts {
		minPartCount = 3
	}
	for start, first := range r.parts {
		end, rowCount, cellBytes := start+1, first.currentCount, first.segment.GetCellBytes()
		for ; end < len(r.parts); end++ {
			rowCount, cellBytes = rowCount+r.parts[end].currentCount, cellBytes+r.parts[end].segment.GetCellBytes()
			if rowCount > sizes.segmentRows || cellBytes >= segment.MaxCellBytes {
				break
			}
		}
		if end-start >= minPartCount {
			return r.parts[start:end]
		}
		// A small run is merged soon anyway.
		if stored := first.segment.GetRowCount(); 3*first.currentCount < stored && (len(r.parts) > 1 || stored > sizes.memtableRows) {
			return r.parts[start : start+1]
		}
	}
	return nil
}
