package replication

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/admission"
)

const (
	// orphanTimeout is how long a file waits for the entry that refers to it.
	orphanTimeout = time.Minute
	chunkBytes    = 256 << 10
)

var chunkPool = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

type attachmentFile struct {
	// written is closed when the write has ended, with or without success.
	written  chan struct{}
	isSynced bool
	// isVerified is false for a file of an earlier process until its checksum is checked.
	isVerified bool
	// references counts log entries and running proposals.
	references int
	// orphanTime is when an unreferenced file is deleted.
	orphanTime time.Time
}

// attachmentStore is the directory of attachment files. A file lives as long as a log entry refers to it.
type attachmentStore struct {
	host      *Host
	path      string
	directory vfs.File
	mutex     sync.Mutex
	files     map[attachment]*attachmentFile
	proposing memoryAttachments
	// spaceCheckTimes maps a node name to the time.Time at which it last admitted an attachment.
	spaceCheckTimes sync.Map
}

// openAttachmentStore deletes the files that no log refers to, and checks that the others exist.
func openAttachmentStore(h *Host, path string, logs map[uint32]*groupLog) (*attachmentStore, error) {
	s := &attachmentStore{host: h, path: path, files: map[attachment]*attachmentFile{}}
	fs, isReferenced := h.options.FS, map[string]bool{}
	for group, log := range logs {
		for _, logged := range log.attachments {
			if _, err := fs.Stat(s.formatPath(logged.attachment)); err != nil {
				missing := failure.New(failure.Corrupt, "attachment of entry %d of group %d", logged.index, group)
				return nil, fmt.Errorf("%w: %w", missing, err)
			}
			s.files[logged.attachment] = &attachmentFile{isSynced: true, references: 1}
			isReferenced[logged.formatName()] = true
		}
	}
	names, err := fs.List(path)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if !isReferenced[name] {
			if err := fs.Remove(fs.PathJoin(path, name)); err != nil {
				return nil, err
			}
		}
	}
	s.directory, err = fs.OpenDir(path)
	return s, err
}

func (s *attachmentStore) formatPath(reference attachment) string {
	return s.host.options.FS.PathJoin(s.path, reference.formatName())
}

func (s *attachmentStore) isSynced(reference attachment) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file := s.files[reference]
	if file == nil || !file.isSynced {
		return false
	}
	// The caller is about to append an entry that refers to the file.
	file.orphanTime = time.Now().Add(orphanTimeout)
	return true
}

func (s *attachmentStore) retain(reference attachment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file := s.files[reference]
	if file == nil || !file.isSynced {
		panic(storageError{failure.New(failure.Corrupt, "%s was deleted before its entry was appended", s.formatPath(reference))})
	}
	file.references++
	file.orphanTime = time.Time{}
}

// release is called once the removal of the referring entries is durable.
func (s *attachmentStore) release(references []attachment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, reference := range references {
		s.files[reference].references--
	}
}

// collectOrphans deletes unreferenced files in the background. A file that is
// being deleted stays in s.files, not synced, so that no write to its name can start.
func (s *attachmentStore) collectOrphans() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, orphans := time.Now(), map[attachment]*attachmentFile{}
	for reference, file := range s.files {
		if file.isSynced && file.references == 0 && now.After(file.orphanTime) {
			file.isSynced, file.written = false, make(chan struct{})
			orphans[reference] = file
		}
	}
	if len(orphans) > 0 {
		s.host.workers.Go(func() {
			for reference, file := range orphans {
				s.deleteFile(reference, file)
			}
		})
	}
}

func (s *attachmentStore) deleteFile(reference attachment, file *attachmentFile) {
	if err := s.host.options.FS.Remove(s.formatPath(reference)); err != nil {
		s.host.options.Logger.Warn("could not delete an attachment", "error", err)
	}
	s.mutex.Lock()
	delete(s.files, reference)
	close(file.written)
	s.mutex.Unlock()
}

// store returns once the file is synced. Unless it exists or is being written,
// produce supplies its contents. A file system error stops the host.
func (s *attachmentStore) store(ctx context.Context, reference attachment, produce func(write func([]byte) error) error) error {
	s.mutex.Lock()
	for file := s.files[reference]; file != nil; file = s.files[reference] {
		isSynced, written := file.isSynced, file.written
		s.mutex.Unlock()
		if isSynced {
			return nil
		}
		select {
		case <-written:
		case <-ctx.Done():
			return ctx.Err()
		}
		s.mutex.Lock()
	}
	file := &attachmentFile{written: make(chan struct{}), isVerified: true}
	s.files[reference] = file
	s.mutex.Unlock()

	produceErr, fileErr := s.writeFile(reference, produce)
	if fileErr != nil {
		s.host.fail(fmt.Errorf("write %s: %w", s.formatPath(reference), fileErr))
	}
	if err := errors.Join(produceErr, fileErr); err != nil {
		s.deleteFile(reference, file)
		return err
	}
	s.host.metrics.attachmentBytes.Add(float64(reference.size))
	s.mutex.Lock()
	file.isSynced, file.orphanTime = true, time.Now().Add(orphanTimeout)
	close(file.written)
	s.mutex.Unlock()
	return nil
}

func (s *attachmentStore) writeFile(reference attachment, produce func(write func([]byte) error) error) (produceErr, fileErr error) {
	file, fileErr := s.host.options.FS.Create(s.formatPath(reference), admission.BulkCategory)
	if fileErr != nil {
		return nil, fileErr
	}
	var offset int64
	produceErr = produce(func(data []byte) error {
		// vfs allows Write, but not WriteAt, to modify data.
		_, fileErr = file.WriteAt(data, offset)
		offset += int64(len(data))
		return fileErr
	})
	if produceErr == nil && fileErr == nil {
		if fileErr = file.SyncData(); fileErr == nil {
			fileErr = s.directory.Sync()
		}
	}
	return produceErr, errors.Join(fileErr, file.Close())
}

// readFile passes the contents to consume and then checks them. A file that is damaged, rather than deleted, stops the host.
func (s *attachmentStore) readFile(reference attachment, consume func([]byte) error) error {
	consumeErr, fileErr := s.scanFile(reference, consume)
	if fileErr != nil && s.isSynced(reference) {
		s.host.fail(fileErr)
	}
	return errors.Join(consumeErr, fileErr)
}

func (s *attachmentStore) scanFile(reference attachment, consume func([]byte) error) (consumeErr, fileErr error) {
	path := s.formatPath(reference)
	file, err := s.host.options.FS.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	chunk := chunkPool.Get().(*[chunkBytes]byte)
	defer chunkPool.Put(chunk)
	var digest attachmentDigest
	for {
		count, err := file.Read(chunk[:])
		if count > 0 {
			digest.update(chunk[:count])
			if err := consume(chunk[:count]); err != nil {
				return err, nil
			}
		}
		if errors.Is(err, io.EOF) {
			return nil, digest.check(reference, path)
		} else if err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
	}
}

// getVerifiedPath returns the path of a file that a log entry refers to.
func (s *attachmentStore) getVerifiedPath(reference attachment) (string, error) {
	s.mutex.Lock()
	file := s.files[reference]
	isVerified := file != nil && file.isVerified
	s.mutex.Unlock()
	if isVerified {
		return s.formatPath(reference), nil
	}
	return s.formatPath(reference), s.readFile(reference, func([]byte) error { return nil })
}

type attachmentDigest struct {
	size     uint64
	checksum uint32
}

func (d *attachmentDigest) update(data []byte) {
	d.size += uint64(len(data))
	d.checksum = crc32.Update(d.checksum, castagnoli, data)
}

func (d *attachmentDigest) check(reference attachment, source string) error {
	if d.size != reference.size || d.checksum != reference.checksum {
		return failure.New(failure.Corrupt, "%s has %d bytes with checksum %08x, expected %d bytes with checksum %08x",
			source, d.size, d.checksum, reference.size, reference.checksum)
	}
	return nil
}
