package rowstore

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

const (
	stagingMarker   = "COMPLETE"
	stagedFileBytes = 64 << 20
)

// stagingArea replaces a table's files. The sstables and the log are built in directory, and then a marker file is
// created there. From then on finishReplacement can run any number of times, so it also runs at the table's next open.
type stagingArea struct {
	engine                  *Engine
	group                   uint32
	directory, logDirectory string
}

func (s *stagingArea) getPath(name string) string {
	return s.engine.options.FS.PathJoin(s.directory, name)
}

func (s *stagingArea) createDirectory() error {
	if err := fsutil.Remove(s.engine.options.FS, s.directory); err != nil {
		return err
	}
	return fsutil.CreateDirectory(s.engine.options.FS, s.getPath("log"))
}

func (s *stagingArea) markComplete() error {
	fs := s.engine.options.FS
	if err := fsutil.SyncDirectory(fs, s.directory); err != nil {
		return err
	}
	marker, err := fs.Create(s.getPath(stagingMarker), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(marker.Sync(), marker.Close(), fsutil.SyncDirectory(fs, s.directory))
}

// finishReplacement replaces the table's data with a complete staging directory, and deletes an incomplete one.
func (s *stagingArea) finishReplacement() error {
	e, fs := s.engine, s.engine.options.FS
	if !fsutil.Exists(fs, s.directory) {
		return nil
	}
	names, err := fs.List(s.directory)
	if err != nil {
		return err
	}
	if slices.Contains(names, stagingMarker) {
		if err := e.deleteMergeCheck(s.group); err != nil {
			return err
		}
		if err := errors.Join(
			s.replaceSpans(e.live, listLiveSpans(s.group), names, "live-"),
			s.replaceSpans(e.base, []pebble.KeyRange{getAllBaseSpan(s.group)}, names, "base-"),
			s.replaceLog(),
			// The live layer's new progress depends on base rows that were ingested after it.
			e.record.Save(),
		); err != nil {
			return err
		}
		if err := fsutil.Remove(fs, s.getPath(stagingMarker)); err != nil {
			return err
		}
	}
	return fsutil.Remove(fs, s.directory)
}

// replaceSpans durably replaces spans with the staged sstables whose names have prefix.
func (s *stagingArea) replaceSpans(layer *pebble.DB, spans []pebble.KeyRange, names []string, prefix string) error {
	if err := deleteSpans(layer, spans...); err != nil {
		return err
	}
	// Keys that were deleted only in the memtable need the flush too.
	if err := s.engine.flush(layer); err != nil {
		return err
	}
	var paths []string
	for _, name := range names {
		if strings.HasPrefix(name, prefix) {
			paths = append(paths, s.getPath(name))
		}
	}
	if len(paths) == 0 {
		return nil
	}
	return layer.Ingest(context.Background(), paths)
}

func (s *stagingArea) replaceLog() error {
	return linkDirectory(s.engine.options.FS, s.getPath("log"), s.logDirectory)
}

// linkDirectory replaces target with links to the files in source.
func linkDirectory(fs vfs.FS, source, target string) error {
	names, err := fs.List(source)
	if err = errors.Join(err, fsutil.Remove(fs, target)); err != nil || len(names) == 0 {
		return err
	}
	if err := fsutil.CreateDirectory(fs, target); err != nil {
		return err
	}
	for _, name := range names {
		if err := vfs.LinkOrCopy(fs, fs.PathJoin(source, name), fs.PathJoin(target, name)); err != nil {
			return err
		}
	}
	return fsutil.SyncDirectory(fs, target)
}
