package search

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/backend/search/block"
	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
)

const segmentSuffix = ".segment"

// directory is the files of one partition: a manifest and numbered segment files.
type directory struct {
	fs         vfs.FS
	path       string
	logger     *slog.Logger
	cache      *block.Cache
	openFiles  *openFiles
	lastNumber atomic.Uint64

	// mutex is held while an obsolete file is removed, so that none is after isClosed is set.
	mutex    sync.Mutex
	isClosed bool
}

// segmentFile is a synced file of consecutive segments. It is deleted with its last reference.
// The index, each view and the last manifest hold references.
type segmentFile struct {
	lazyFile
	directory  *directory
	number     uint64
	size       int64
	segments   []*segment.Segment
	references atomic.Int32
}

func (d *directory) getPath(name string) string { return d.fs.PathJoin(d.path, name) }

func (d *directory) getSegmentPath(number uint64) string {
	return d.getPath(fmt.Sprintf("%08d%s", number, segmentSuffix))
}

// writeFile creates and syncs a file. A vfs.File may modify a buffer that it writes, and so one that contents reads from.
func (d *directory) writeFile(path string, contents io.Reader) error {
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = io.Copy(file, contents); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(fmt.Errorf("write %s: %w", path, err), d.fs.Remove(path))
	}
	return nil
}

// createSegmentFile writes and opens a new file.
func (d *directory) createSegmentFile(contents io.Reader, layout *segment.Layout) (*segmentFile, error) {
	number := d.lastNumber.Add(1)
	if err := d.writeFile(d.getSegmentPath(number), contents); err != nil {
		return nil, err
	}
	return d.openNewFile(number, layout)
}

// linkSegmentFile opens a new name for the synced file at source.
func (d *directory) linkSegmentFile(source string, layout *segment.Layout) (*segmentFile, error) {
	number := d.lastNumber.Add(1)
	if err := vfs.LinkOrCopy(d.fs, source, d.getSegmentPath(number)); err != nil {
		return nil, err
	}
	return d.openNewFile(number, layout)
}

func (d *directory) openNewFile(number uint64, layout *segment.Layout) (*segmentFile, error) {
	file, err := d.openSegmentFile(number, layout)
	if err != nil {
		return nil, errors.Join(err, d.fs.Remove(d.getSegmentPath(number)))
	}
	return file, nil
}

// openSegmentFile verifies the file's metadata, and returns the file with one reference.
func (d *directory) openSegmentFile(number uint64, layout *segment.Layout) (*segmentFile, error) {
	path := d.getSegmentPath(number)
	file := &segmentFile{lazyFile: lazyFile{fs: d.fs, path: path, set: d.openFiles}, directory: d, number: number}
	info, err := d.fs.Stat(path)
	if err == nil {
		file.size = info.Size()
		file.segments, err = layout.Open(&file.lazyFile, file.size, d.cache)
	}
	if err != nil {
		file.close()
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	file.references.Store(1)
	return file, nil
}

func (f *segmentFile) release() {
	if f.references.Add(-1) == 0 {
		go f.dispose() // the caller may hold the partition's mutex
	}
}

func (f *segmentFile) dispose() {
	for _, stored := range f.segments {
		stored.EvictBlocks()
	}
	f.close()
	d := f.directory
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return
	}
	if err := d.fs.Remove(f.path); err != nil {
		d.logger.Warn("an obsolete segment file stays until the next start", "path", f.path, "error", err)
	}
}

// removeUnlisted deletes the segment files that are not in kept, and makes new numbers start above all that it saw.
func (d *directory) removeUnlisted(kept map[uint64]*segmentFile) error {
	names, err := d.fs.List(d.path)
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		if number, parseErr := strconv.ParseUint(digits, 10, 64); isSegment && parseErr == nil {
			if d.lastNumber.Store(max(number, d.lastNumber.Load())); kept[number] == nil {
				err = errors.Join(err, d.fs.Remove(d.getPath(name)))
			}
		}
	}
	return err
}

// close makes every file stay, whatever happens to its references.
func (d *directory) close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isClosed = true
}
