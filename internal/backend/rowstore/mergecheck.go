package rowstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

// mergeCheck is the evidence that a merge of base files must preserve (R15): afterwards span has at least rowCount rows.
// It can have more, because chunks arrive meanwhile, and a crash undoes deletions that were not flushed.
//
// The check is in a file from before the merge's first write until it has passed, so that a table that stops in between
// runs it at its next open. Nothing deletes a base row during that time: the merge holds Engine.baseDeletionMutex, and
// a restore deletes the file first.
type mergeCheck struct {
	span     pebble.KeyRange
	rowCount uint64
}

func (c *mergeCheck) Encode(out *wire.Writer) {
	out.Bytes(c.span.Start)
	out.Bytes(c.span.End)
	out.Uvarint(c.rowCount)
}

func (c *mergeCheck) Decode(in *wire.Reader) {
	c.span.Start, c.span.End, c.rowCount = in.Bytes(), in.Bytes(), in.Uvarint()
}

// compareRowCount returns Corrupt if rowCount is below the expected one.
func (c *mergeCheck) compareRowCount(group uint32, rowCount uint64) error {
	if rowCount >= c.rowCount {
		return nil
	}
	return failure.New(failure.Corrupt, "%s has %d base rows from key %x to %x after a merge, expected %d",
		routing.FormatGroup(group), rowCount, c.span.Start, c.span.End, c.rowCount)
}

func countSpanKeys(layer *pebble.DB, span pebble.KeyRange) (count uint64, err error) {
	err = visitSpan(layer, span, func(*pebble.Iterator) (bool, error) {
		count++
		return true, nil
	})
	return count, err
}

func (e *Engine) getMergeCheckPath(group uint32) string {
	return e.getPath(fmt.Sprint("merge-", group))
}

// saveMergeCheck creates the group's file atomically and durably.
func (e *Engine) saveMergeCheck(group uint32, check *mergeCheck) error {
	fileSystem, path := e.options.FS, e.getMergeCheckPath(group)
	file, err := fileSystem.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(wire.Marshal(check))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(path+".new", path); err != nil {
		return err
	}
	return fsutil.SyncDirectory(fileSystem, e.options.Directory)
}

func (e *Engine) deleteMergeCheck(group uint32) error {
	return fsutil.Remove(e.options.FS, e.getMergeCheckPath(group))
}

// runInterruptedMergeCheck runs and deletes the group's saved check, if it has one.
func (e *Engine) runInterruptedMergeCheck(group uint32) error {
	path := e.getMergeCheckPath(group)
	file, err := e.options.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	encoded, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	var check mergeCheck
	if err := wire.Unmarshal(encoded, &check); err != nil {
		return failure.New(failure.Corrupt, "%s is malformed: %v", path, err)
	}
	rowCount, err := countSpanKeys(e.base, check.span)
	if err != nil {
		return err
	}
	if err := check.compareRowCount(group, rowCount); err != nil {
		return err
	}
	return e.deleteMergeCheck(group)
}
