package search

import (
	"errors"
	"os"
	"strconv"

	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

// ReclaimSpace deletes the segment files that no manifest lists, as opening their partitions would, and writes no file.
// The output of an interrupted merge may be what fills the disk. No Engine may be using options.Directory.
func ReclaimSpace(options Options) error {
	options.Metrics = nil
	engine, err := Open(options)
	if err != nil {
		return err
	}
	for number := range options.PartitionCount {
		fs := engine.options.FS
		if path := fs.PathJoin(options.Directory, strconv.Itoa(number)); fsutil.Exists(fs, path) {
			closed := &partition{engine: engine, number: number, directory: &directory{fs: fs, path: path}}
			err = errors.Join(err, closed.reclaimSpace())
		}
	}
	return errors.Join(err, engine.Close())
}

func (p *partition) reclaimSpace() error {
	m, err := p.readManifest()
	if errors.Is(err, os.ErrNotExist) {
		m, err = &manifest{}, nil
	}
	// A process that was killed may have renamed the manifest without syncing the directory.
	if err := errors.Join(err, fsutil.SyncDirectory(p.directory.fs, p.directory.path)); err != nil {
		return err
	}
	kept := map[uint64]*segmentFile{}
	for _, listedRun := range m.runs {
		for _, listed := range listedRun {
			kept[listed.fileNumber] = &segmentFile{}
		}
	}
	return p.directory.removeUnlisted(kept)
}
