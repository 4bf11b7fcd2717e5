package search

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/tablesplit/tablesplit/internal/system/fsutil"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const manifestName = "manifest"

// runCheckpointer writes a manifest on request, and otherwise one checkpointInterval after a change. It then waits
// up to twice as long again for a flush, after which the manifest has almost no rows of a memtable to hold.
func (p *partition) runCheckpointer() {
	changed := p.changeSignal
	var flushed wait.Signal
	var due, overdue <-chan time.Time
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-changed:
			changed, due = nil, time.After(p.engine.limits.checkpointInterval)
			continue
		case <-due:
			flushed, overdue = p.flushedSignal, time.After(2*p.engine.limits.checkpointInterval)
			if len(flushed) > 0 {
				<-flushed // an earlier flush
			}
			continue
		case <-flushed:
		case <-overdue:
		case <-p.checkpointSignal:
		}
		changed, flushed, due, overdue = p.changeSignal, nil, nil, nil
		p.mergeSignal.Notify() // changes that fill no memtable can still leave a segment mostly masked
		if err := p.writeCheckpoint(); err != nil {
			p.fail(err)
		}
	}
}

// writeCheckpoint makes the current state durable.
func (p *partition) writeCheckpoint() error {
	p.manifestMutex.Lock()
	defer p.manifestMutex.Unlock()
	whole, err := p.acquireView()
	if err != nil {
		return err
	}
	defer whole.release()
	return p.writeManifest(newManifest(whole))
}

// writeManifest replaces the manifest atomically. The caller holds manifestMutex.
func (p *partition) writeManifest(m *manifest, files map[uint64]*segmentFile) error {
	d := p.directory
	temporaryPath := d.getPath(manifestName + ".new")
	if err := d.writeFile(temporaryPath, bytes.NewReader(p.encodeManifest(m))); err != nil {
		return err
	}
	// The first sync makes the names of new segment files durable before the manifest that lists them.
	if err := fsutil.SyncDirectory(d.fs, d.path); err != nil {
		return err
	}
	if err := d.fs.Rename(temporaryPath, d.getPath(manifestName)); err != nil {
		return err
	}
	if err := fsutil.SyncDirectory(d.fs, d.path); err != nil {
		d.close() // either manifest may survive, so the files of both must
		return err
	}
	p.setDurableFiles(files)
	p.durableIndex.Store(m.appliedIndex)
	return nil
}

func (p *partition) setDurableFiles(files map[uint64]*segmentFile) {
	for _, file := range files {
		file.references.Add(1)
	}
	releaseFiles(p.durableFiles)
	p.durableFiles = files
}

func releaseFiles(files map[uint64]*segmentFile) {
	for _, file := range files {
		file.release()
	}
}

// load reads the manifest, if there is one, and verifies the files that it lists.
func (p *partition) load() (err error) {
	d := p.directory
	if err := fsutil.CreateDirectory(d.fs, d.path); err != nil {
		return err
	}
	m, err := p.readManifest()
	if errors.Is(err, os.ErrNotExist) {
		return d.removeUnlisted(nil)
	} else if err != nil {
		return fmt.Errorf("read %s: %w", d.getPath(manifestName), err)
	}
	files := map[uint64]*segmentFile{}
	defer func() {
		if err != nil {
			d.close()
			releaseFiles(files)
		}
	}()
	for _, listedRun := range m.runs {
		for _, listed := range listedRun {
			if files[listed.fileNumber] == nil {
				file, err := d.openSegmentFile(listed.fileNumber, m.layout)
				if err != nil {
					return err
				}
				files[listed.fileNumber] = file
			}
		}
	}
	// A process that was killed may have renamed the manifest without syncing the directory.
	if err := fsutil.SyncDirectory(d.fs, d.path); err != nil {
		return err
	}
	if err := d.removeUnlisted(files); err != nil {
		return err
	}
	p.state, p.appliedIndex, p.durableFiles = &m.state, m.appliedIndex, files
	p.layout.Store(m.layout)
	p.durableIndex.Store(m.appliedIndex)
	p.index, err = p.buildIndex(m, files)
	return err
}

func (p *partition) readManifest() (*manifest, error) {
	file, err := p.directory.fs.Open(p.directory.getPath(manifestName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	return p.decodeManifest(data)
}
