package search

import (
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// snapshot is written as the manifest and then each file in order of number, every one after its 8-byte size.
type snapshot struct {
	partition *partition
	whole     *view
	release   func()
}

// OpenSnapshot implements replication.StateMachine.
func (p *partition) OpenSnapshot() (replication.Snapshot, error) {
	whole, err := p.acquireView()
	if err != nil {
		return nil, err
	}
	return &snapshot{partition: p, whole: whole, release: sync.OnceFunc(whole.release)}, nil
}

func (s *snapshot) Index() uint64 { return s.whole.appliedIndex }

func (s *snapshot) Close() error {
	s.release()
	return nil
}

func (s *snapshot) WriteTo(writer io.Writer) (written int64, err error) {
	m, files := newManifest(s.whole)
	writeBytes := func(data []byte) error {
		count, err := writer.Write(data)
		written += int64(count)
		return err
	}
	encoded := s.partition.encodeManifest(m)
	err = writeBytes(append(binary.LittleEndian.AppendUint64(nil, uint64(len(encoded))), encoded...))
	for _, number := range slices.Sorted(maps.Keys(files)) {
		if err == nil {
			err = writeBytes(binary.LittleEndian.AppendUint64(nil, uint64(files[number].size)))
		}
		if err == nil {
			err = s.partition.sendFile(files[number], writeBytes)
		}
	}
	return written, err
}

// sendFile passes each segment of file to send, once all its bytes are verified.
func (p *partition) sendFile(file *segmentFile, send func([]byte) error) error {
	buffer := segmentBuffers.Get().(*[]byte)
	defer segmentBuffers.Put(buffer)
	for _, stored := range file.segments {
		if _, err := stored.Load(buffer); err != nil {
			return p.checkStorage(err)
		}
		if err := send(*buffer); err != nil {
			return err
		}
	}
	return nil
}

// readSection returns the next section. If it is cut short, its checksum fails.
func readSection(reader io.Reader) (io.Reader, error) {
	var size [8]byte
	if _, err := io.ReadFull(reader, size[:]); err != nil {
		return nil, fmt.Errorf("read the snapshot: %w", err)
	}
	return io.LimitReader(reader, int64(binary.LittleEndian.Uint64(size[:]))), nil
}

// Restore implements replication.StateMachine.
func (p *partition) Restore(reader io.Reader, appliedIndex uint64) error {
	files := map[uint64]*segmentFile{}
	defer releaseFiles(files)
	m, err := p.receiveSnapshot(reader, files)
	if err != nil {
		return err
	}
	if m.appliedIndex != appliedIndex {
		return failure.New(failure.Invalid, "the snapshot is at log index %d; expected %d", m.appliedIndex, appliedIndex)
	}
	return p.installManifest(m, files)
}

// installManifest replaces the replica's state, durably. files has m's open files.
func (p *partition) installManifest(m *manifest, files map[uint64]*segmentFile) error {
	restored, err := p.buildIndex(m, files)
	if err != nil {
		return err
	}
	defer restored.dropAll()
	p.manifestMutex.Lock()
	defer p.manifestMutex.Unlock()
	if err := p.writeManifest(m, files); err != nil {
		p.fail(err)
		return err
	}
	return p.runLocked(func() error {
		p.index.dropAll()
		p.index, restored = restored, index{}
		p.state, p.appliedIndex = &m.state, m.appliedIndex
		p.layout.Store(m.layout)
		p.publishChange()
		p.mergeSignal.Notify()
		return nil
	})
}

// receiveSnapshot stores the snapshot's files under new numbers in files, and returns its manifest with those numbers.
func (p *partition) receiveSnapshot(reader io.Reader, files map[uint64]*segmentFile) (*manifest, error) {
	section, err := readSection(reader)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(section)
	if err != nil {
		return nil, err
	}
	m, err := p.decodeManifest(data)
	if err != nil {
		return nil, err
	}
	return m, renumberFiles(m, files, func(uint64) (*segmentFile, error) {
		section, err := readSection(reader)
		if err != nil {
			return nil, err
		}
		return p.directory.createSegmentFile(section, m.layout)
	})
}

// renumberFiles calls createFile for each file of another replica's manifest, in order of number.
// It adds the results to files, and gives m their numbers.
func renumberFiles(m *manifest, files map[uint64]*segmentFile, createFile func(uint64) (*segmentFile, error)) error {
	listedByFile := map[uint64][]*listedSegment{}
	for _, listed := range m.runs {
		for i := range listed {
			listedByFile[listed[i].fileNumber] = append(listedByFile[listed[i].fileNumber], &listed[i])
		}
	}
	for _, number := range slices.Sorted(maps.Keys(listedByFile)) {
		file, err := createFile(number)
		if err != nil {
			return err
		}
		files[file.number] = file
		for _, listed := range listedByFile[number] {
			listed.fileNumber = file.number
		}
	}
	return nil
}
