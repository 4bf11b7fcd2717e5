package search

import (
	"bytes"

	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// flushMemtable moves the oldest full memtable into a new run, and reports whether there was one.
func (p *partition) flushMemtable() (bool, error) {
	hasFlushed, err := p.moveRows(func() (*view, *run) {
		if p.index.countFullMemtables() == 0 {
			return nil, nil
		}
		return newView(p.index.memtables[:1], nil), nil
	})
	if hasFlushed {
		p.flushedSignal.Notify()
	}
	return hasFlushed, err
}

// runMergeStep builds one segment from others, and reports whether there was one to build.
func (p *partition) runMergeStep() (bool, error) {
	return p.moveRows(func() (*view, *run) { return p.index.planMergeStep(p.engine.limits) })
}

// moveRows builds a segment from the first current rows of the view that plan returns, without the mutex,
// and then makes them current there instead. A row that was masked meanwhile is masked in the new segment too.
func (p *partition) moveRows(plan func() (sources *view, target *run)) (bool, error) {
	var sources *view
	var target *run
	var layout *segment.Layout
	if err := p.runLocked(func() error {
		sources, target = plan()
		layout = p.layout.Load()
		return nil
	}); err != nil || sources == nil {
		return false, err
	}
	defer sources.release()
	space := p.engine.acquireWorkspace(layout)
	defer p.engine.releaseWorkspace(space)
	if err := readInBulk(func() error {
		err := p.readSources(sources, space)
		if err == nil {
			space.encoded = space.builder.Finish(space.encoded[:0], segment.FormatV2)
		}
		return err
	}); err != nil {
		return false, err
	}
	file, err := p.directory.createSegmentFile(bytes.NewReader(space.encoded), layout)
	if err != nil {
		return false, err
	}
	defer file.release()
	p.engine.metrics.rewrittenRows.Add(float64(len(space.sources)))
	return true, p.runLocked(func() error {
		added := newSegmentPart(file, file.segments[0], nil)
		for row, source := range space.sources {
			if source.part.isCurrent(source.row) {
				p.index.mask(source)
			} else {
				added.mask(row)
			}
		}
		p.publishChange()
		if added.currentCount == 0 {
			added.drop()
		} else {
			p.index.insertSegment(added, target)
		}
		p.mergeSignal.Notify()
		return nil
	})
}

// readSources fills the workspace's builder. Every part has a current row, so it gets at least one.
func (p *partition) readSources(sources *view, space *workspace) (err error) {
	sources.visitRows(change.KeyRange{}, func(c *cursor) bool {
		source := &c.parts[0]
		if c.reader != nil {
			header := c.readHeader()
			err = space.builder.AddCells(&header, c.reader.ReadCells(c.row))
		} else {
			err = space.builder.Add(&source.rows[c.row])
		}
		space.sources = append(space.sources, rowLocation{source.part, c.row})
		return err == nil && !space.builder.IsFull() && len(space.sources) < p.engine.limits.segmentRows
	})
	return err
}
