package search

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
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
	if err := readInBulk(func() error { return checkMovedRows(file, space) }); err != nil {
		return false, err
	}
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
	digest := xxh3.New()
	defer func() { space.sourceDigest = digest.Sum64() }()
	sources.visitRows(change.KeyRange{}, func(c *cursor) bool {
		source := &c.parts[0]
		header := c.readHeader()
		hashHeader(digest, &header, c.key)
		if c.reader != nil {
			err = space.builder.AddCells(&header, c.reader.ReadCells(c.row))
		} else {
			err = space.builder.Add(&source.rows[c.row])
		}
		space.sources = append(space.sources, rowLocation{source.part, c.row})
		return err == nil && !space.builder.IsFull() && len(space.sources) < p.engine.limits.segmentRows
	})
	return err
}

// hashHeader adds the key, the shard, the version and the liveness of a row to digest.
func hashHeader(digest *xxh3.Hasher, header *change.Row, key []byte) {
	var buffer [17]byte
	binary.LittleEndian.PutUint64(buffer[:], header.Version.Position)
	binary.LittleEndian.PutUint32(buffer[8:], header.Version.Epoch)
	binary.LittleEndian.PutUint32(buffer[12:], uint32(header.Shard))
	if header.Deleted {
		buffer[16] = 1
	}
	_, _ = digest.Write(buffer[:]) // A Hasher never fails.
	_, _ = digest.Write(key)
}

// checkMovedRows reads a new file back, and returns Corrupt unless it has the rows of space.sources in their order.
// It precedes the masking of those rows, so a faulty flush or merge stops the replica before it loses one (R15).
func checkMovedRows(file *segmentFile, space *workspace) error {
	reader := segment.AcquireBulkReader()
	defer reader.Release()
	reader.Select(file.segments[0])
	digest, rowCount := xxh3.New(), file.segments[0].GetRowCount()
	for row, preloadedEnd := 0, 0; row < rowCount; row++ {
		if row == preloadedEnd {
			preloadedEnd = reader.Preload(row, rowCount)
		}
		header := reader.GetHeader(row)
		hashHeader(digest, &header, header.Key)
	}
	if rowCount != len(space.sources) || digest.Sum64() != space.sourceDigest {
		return failure.New(failure.Corrupt, "%s has %d rows with digest %016x, expected %d rows with digest %016x",
			file.path, rowCount, digest.Sum64(), len(space.sources), space.sourceDigest)
	}
	return nil
}
