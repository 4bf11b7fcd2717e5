package rowstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/backend/rowstore/changelog"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

// stager builds the staging directory from the sections of a snapshot.
type stager struct {
	table *table
	// writer is the sstable in progress, for the layer of writerKind.
	writer     *sstable.Writer
	writerKind byte
	fileCount  int
	// log has the records through logHead.
	log     *changelog.Log
	logHead uint64
	page    change.Page
	// staged is the snapshot's progress, without State.Shards.
	staged progress
}

// stageSnapshot continues the table's closed change log, which ends at logHead, unless that is 0.
func (t *table) stageSnapshot(input io.Reader, index, logHead uint64) (err error) {
	if err := t.staging.createDirectory(); err != nil {
		return err
	}
	s := &stager{table: t}
	defer func() { err = errors.Join(err, s.closeWriter(), s.closeLog()) }()
	if err := s.continueLog(logHead); err != nil {
		return err
	}
	var header [sectionHeaderBytes]byte
	var body []byte
	for isFirst := true; header[0] != sectionEnd; isFirst = false {
		if _, err := io.ReadFull(input, header[:]); err != nil {
			return err
		}
		size := int(binary.BigEndian.Uint32(header[1:]))
		if size > maxSectionBytes || isFirst != (header[0] == sectionFormat) {
			return fmt.Errorf("unexpected section of kind %d with %d bytes", header[0], size)
		}
		body = slices.Grow(body[:0], size)[:size]
		if _, err := io.ReadFull(input, body); err != nil {
			return err
		}
		if err := s.addSection(header[0], body); err != nil {
			return err
		}
	}
	if s.staged.appliedIndex != index {
		return fmt.Errorf("the snapshot is of index %d, expected %d", s.staged.appliedIndex, index)
	}
	if s.log != nil && s.logHead != s.staged.state.Head {
		// The sender's log was truncated past the snapshot, so the staged records do not reach its head.
		return s.restartLog(s.staged.state.Head)
	}
	return nil
}

func (s *stager) addSection(kind byte, body []byte) error {
	switch kind {
	case sectionFormat:
		if version, _ := binary.Uvarint(body); version != formatVersion {
			return fmt.Errorf("the snapshot has format %d, expected %d", version, formatVersion)
		}
		return nil
	case sectionLog:
		return s.addPage(body)
	case sectionLive, sectionBase:
		return s.addKeys(kind, body)
	case sectionEnd:
		return nil
	default:
		return fmt.Errorf("section kind %d is unknown", kind)
	}
}

func (s *stager) addPage(body []byte) error {
	if err := decodePage(body, &s.page); err != nil {
		return err
	}
	if s.log == nil || s.page.After != s.logHead {
		if err := s.restartLog(s.page.After); err != nil {
			return err
		}
	}
	for i := range s.page.Records {
		s.log.Append(&s.page.Records[i])
	}
	s.logHead = s.page.Through
	return nil
}

func (s *stager) continueLog(head uint64) (err error) {
	if head == 0 {
		return nil
	}
	options := s.table.getLogOptions(s.table.staging.getPath("log"))
	if err := linkDirectory(options.FS, s.table.getPath("log"), options.Directory); err != nil {
		return err
	}
	s.logHead = head
	s.log, err = changelog.Open(options, head)
	return err
}

func (s *stager) restartLog(head uint64) (err error) {
	options := s.table.getLogOptions(s.table.staging.getPath("log"))
	if err := errors.Join(s.closeLog(), fsutil.Remove(options.FS, options.Directory)); err != nil {
		return err
	}
	s.log, err = changelog.Open(options, head)
	return err
}

func (s *stager) closeLog() error {
	if s.log == nil {
		return nil
	}
	return s.log.Close()
}

func (s *stager) addKeys(kind byte, body []byte) error {
	maxFileBytes := s.table.engine.options.stagedFileBytes
	if s.writer == nil || s.writerKind != kind || s.writer.Raw().EstimatedSize() >= maxFileBytes {
		if err := errors.Join(s.closeWriter(), s.createWriter(kind)); err != nil {
			return err
		}
	}
	progressKey := appendLivePrefix(nil, progressSpace, s.table.id)
	for in := wire.NewReader(body); in.Len() > 0; {
		key, value := in.Bytes(), in.Bytes()
		err := in.Err()
		if err == nil && kind == sectionLive && bytes.Equal(key, progressKey) {
			err = wire.Unmarshal(value, &s.staged)
		}
		if err != nil {
			return err
		}
		if err := s.writer.Set(key, value); err != nil {
			return err
		}
	}
	return nil
}

func (s *stager) createWriter(kind byte) error {
	layer := "live"
	if kind == sectionBase {
		layer = "base"
	}
	s.fileCount++
	file, err := s.table.engine.options.FS.Create(s.table.staging.getPath(fmt.Sprintf("%s-%d.sst", layer, s.fileCount)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 1 << 20})
	s.writer, s.writerKind = sstable.NewWriter(objstorageprovider.NewFileWritable(file), newTableWriterOptions()), kind
	return nil
}

func (s *stager) closeWriter() error {
	writer := s.writer
	if s.writer = nil; writer == nil {
		return nil
	}
	return writer.Close()
}
