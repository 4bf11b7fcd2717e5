package splitter

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/split/stream"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

const lostWriteExtension = ".jsonl"

// saveLostWrites durably writes lost to a file in LostWriteDirectory, unless there is no such write.
func (s *Service) saveLostWrites(ctx context.Context, lost *stream.LostWrites) error {
	name := fmt.Sprintf("%s_%s_%d%s", lost.Target.Name, lost.Cursor.Log, lost.Cursor.Position, lostWriteExtension)
	path := filepath.Join(s.LostWriteDirectory, strings.ReplaceAll(name, "/", "-"))
	if err := fsutil.CreateDirectory(vfs.Default, s.LostWriteDirectory); err != nil {
		return err
	}
	file, err := os.CreateTemp(s.LostWriteDirectory, "*.partial")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }() // It no longer exists after the rename.
	rowCount := 0
	err = lost.Target.Sink.(change.LostWriteSink).ScanLostWrites(ctx, lost.Scan, func(rows []change.Row) error {
		rowCount += len(rows)
		lines, err := s.formatLostWrites(rows, lost.Target.IsProjected)
		if err == nil {
			_, err = file.Write(lines)
		}
		return err
	})
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil || rowCount == 0 {
		return err
	}
	// An existing file is from before the repair, which may have begun since.
	if !fsutil.Exists(vfs.Default, path) {
		if err := os.Rename(file.Name(), path); err != nil {
			return err
		}
		s.Logger.Warn("saved acknowledged writes that the write side has lost", "sink", lost.Target.Name, "row_count", rowCount, "path", path)
	}
	return fsutil.SyncDirectory(vfs.Default, s.LostWriteDirectory)
}

// formatLostWrites returns one line of JSON for each row.
func (s *Service) formatLostWrites(rows []change.Row, isProjected bool) (lines []byte, err error) {
	table := s.Schema.GetLatest()
	var cells [][]byte
	for _, row := range rows {
		operation := "put"
		if row.Deleted {
			operation, row.Value = "delete", nil
		} else if isProjected {
			operation = "partial_put"
		}
		if cells, err = table.DecodeCells(cells, row.Key, row.Value); err != nil {
			return nil, fmt.Errorf("decode the row with key %s: %w", table.FormatKey(row.Key), err)
		}
		lines = fmt.Appendf(lines, `{"operation":%q,"version":%q,"row":`, operation, row.Version)
		lines = append(table.AppendRowJSON(lines, cells, isProjected), "}\n"...)
	}
	return lines, nil
}

// describeLostWrites returns a problem for status, or "" if this node has no file of saveLostWrites.
func (s *Service) describeLostWrites() string {
	entries, _ := os.ReadDir(s.LostWriteDirectory) // The directory exists only after a loss.
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == lostWriteExtension {
			return fmt.Sprintf("a restored write side has lost acknowledged writes, which node %s has saved in %s: "+
				"write those that you need again, and delete the files", s.NodeName, s.LostWriteDirectory)
		}
	}
	return ""
}

func addLostWrites(status *admin.Status, o *observation) {
	for _, result := range o.reports {
		if result.LostWriteProblem != "" {
			addProblem(status, "%s", result.LostWriteProblem)
		}
	}
}
