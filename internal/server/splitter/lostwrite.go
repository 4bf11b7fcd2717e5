package splitter

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
	"github.com/tablesplit/tablesplit/internal/split/recovery"
	"github.com/tablesplit/tablesplit/internal/split/stream"
	"github.com/tablesplit/tablesplit/internal/split/verify"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const (
	lostWriteExtension = ".jsonl"
	// uncertainPrefix starts the name of a file with rows that a sink has probably kept by missing their deletes.
	uncertainPrefix = "uncertain_"
)

// saveLostWrites durably writes lost to a file in LostWriteDirectory, unless there is no such write.
func (s *Service) saveLostWrites(ctx context.Context, lost *stream.LostWrites) error {
	name := fmt.Sprintf("%s_%s_%d", lost.Target.Name, lost.Cursor.Log, lost.Cursor.Position)
	writeFiles := func(certainFile, uncertainFile io.Writer) error {
		return lost.Target.Sink.(change.LostWriteSink).ScanLostWrites(ctx, lost.Scan, func(rows []change.Row) error {
			certain, uncertain := change.SavedWrites{Target: &lost.Target}, change.SavedWrites{Target: &lost.Target, IsUncertain: true}
			for _, row := range rows {
				if recovery.IsCertainlyLost(lost.Scan, row.Shard, row.Version) {
					certain.Rows = append(certain.Rows, row)
				} else {
					uncertain.Rows = append(uncertain.Rows, row)
				}
			}
			_, certainErr := certainFile.Write(s.formatLostWrites(&certain))
			_, uncertainErr := uncertainFile.Write(s.formatLostWrites(&uncertain))
			return errors.Join(certainErr, uncertainErr)
		})
	}
	return s.createLostWriteFile(name, func(certainFile io.Writer) error {
		return s.createLostWriteFile(uncertainPrefix+name, func(uncertainFile io.Writer) error {
			return writeFiles(certainFile, uncertainFile)
		})
	})
}

// saveBeforeReset implements lifecycle.Driver.SaveLostWrites. A sink that cannot be read has nothing to save.
func (s *Service) saveBeforeReset(ctx context.Context, target change.Target) error {
	_, isScannable := target.Sink.(change.LostWriteSink)
	if _, isRecoverable := s.Topology.Total.(change.Recoverable); !isScannable || !isRecoverable {
		return nil
	}
	scans, err := recovery.PlanDiscardScans(ctx, s.Topology, &target)
	for cursor, scan := range scans {
		err = errors.Join(err, s.saveLostWrites(ctx, &stream.LostWrites{Target: target, Cursor: cursor, Scan: scan}))
	}
	if failure.Is(err, failure.Halted) || failure.Is(err, failure.Corrupt) {
		return nil
	}
	return err
}

// saveDiscardedWrites implements change.Topology.SaveWrites. The name derives from the contents, so a repeated repair,
// or the same rows from another replica, add no file.
func (s *Service) saveDiscardedWrites(writes *change.SavedWrites) (location string, err error) {
	lines := s.formatLostWrites(writes)
	prefix := "repair_"
	if writes.IsUncertain && !writes.Rows[0].Deleted {
		prefix = uncertainPrefix
	}
	digest := sha256.Sum256(lines)
	name := fmt.Sprintf("%s%s_%x", prefix, writes.Target.Name, digest[:16])
	return s.describeLostWriteDirectory(), s.createLostWriteFile(name, func(file io.Writer) error {
		_, err := file.Write(lines)
		return err
	})
}

// createLostWriteFile durably creates a file with what write writes, unless that is nothing or the file exists.
func (s *Service) createLostWriteFile(name string, write func(io.Writer) error) error {
	path := filepath.Join(s.LostWriteDirectory, strings.ReplaceAll(name, "/", "-")+lostWriteExtension)
	if err := fsutil.CreateDirectory(vfs.Default, s.LostWriteDirectory); err != nil {
		return err
	}
	file, err := os.CreateTemp(s.LostWriteDirectory, "*.partial")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }() // It no longer exists after the rename.
	writeErr := write(file)
	byteCount, err := file.Seek(0, io.SeekCurrent)
	if err = errors.Join(writeErr, err, file.Sync(), file.Close()); err != nil || byteCount == 0 {
		return err
	}
	// An existing file is from before the repair, which may have begun since.
	if !fsutil.Exists(vfs.Default, path) {
		if err := os.Rename(file.Name(), path); err != nil {
			return err
		}
		s.Logger.Warn("saved writes that the write side lacks", "path", path, "byte_count", byteCount)
	}
	return fsutil.SyncDirectory(vfs.Default, s.LostWriteDirectory)
}

// formatLostWrites returns one line of JSON for each row. A row that cannot be decoded is saved in hexadecimal, so that
// it does not prevent its own repair.
func (s *Service) formatLostWrites(writes *change.SavedWrites) (lines []byte) {
	isProjected := writes.Target.IsProjected
	var cells [][]byte
	for _, row := range writes.Rows {
		operation := "put"
		if row.Deleted {
			operation, row.Value = "delete", nil
		} else if isProjected {
			operation = "partial_put"
		}
		if writes.IsUncertain {
			operation = "possible_" + operation
		}
		table := s.findSchema(row.Key)
		var err error
		if cells, err = table.DecodeCells(cells, row.Key, row.Value); err != nil {
			lines = fmt.Appendf(lines, `{"operation":"malformed","version":%q,"key":"%x","value":"%x"}`+"\n",
				row.Version, row.Key, row.Value)
			continue
		}
		lines = fmt.Appendf(lines, `{"operation":%q,"version":%q,`, operation, row.Version)
		if len(table.GetKeyPrefix()) > 0 {
			lines = append(schema.QuoteJSON(append(lines, `"table":`...), []byte(table.Definition().Table)), ',')
		}
		lines = append(table.AppendRowJSON(append(lines, `"row":`...), cells, isProjected), "}\n"...)
	}
	return lines
}

func (s *Service) describeLostWriteDirectory() string {
	return fmt.Sprintf("%s on node %s", s.LostWriteDirectory, s.NodeName)
}

// reportLostWrites adds this node's files to result. Uncertain ones are no problem, because any gap can leave some.
func (s *Service) reportLostWrites(result *report) {
	entries, _ := os.ReadDir(s.LostWriteDirectory) // The directory exists only after a loss.
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != lostWriteExtension {
			continue
		}
		result.SavedWrites = s.describeLostWriteDirectory()
		if !strings.HasPrefix(entry.Name(), uncertainPrefix) {
			result.LostWriteProblem = fmt.Sprintf("a write side has lost acknowledged writes, which node %s "+
				"has saved in %s: write those that you need again, and delete the files",
				s.NodeName, s.LostWriteDirectory)
			return
		}
	}
}

func addLostWrites(status *admin.Status, o *observation) {
	for _, result := range o.reports {
		if result.LostWriteProblem != "" {
			addProblem(status, "%s", result.LostWriteProblem)
		}
		if result.SavedWrites != "" {
			status.SavedWrites = append(status.SavedWrites, result.SavedWrites)
		}
	}
}

// saveBeforeRebuild precedes the rebuild of targets, which empties those that are shards.
func (s *Service) saveBeforeRebuild(ctx context.Context, targets []change.Target, pacer *rangejob.Pacer) error {
	for i := range targets {
		target := &targets[i]
		if target.Log == change.NoLog || target.Log == change.TotalLog {
			continue
		}
		if err := verify.SaveBeforeDiscard(ctx, s.Topology, target, pacer); err != nil {
			return fmt.Errorf("%s has been a write side, and the rows that only it has could not be saved: %w", target.Name, err)
		}
	}
	return nil
}
