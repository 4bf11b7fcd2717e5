package search

import (
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// These methods copy a whole replica in one stream, with the file checks and the installation of a restore but without
// its rounds. The stream has the manifest and then each file in order of number, every one after its 8-byte size.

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

// readSection returns the next section. If it is cut short, its checksum fails.
func readSection(reader io.Reader) (io.Reader, error) {
	var size [8]byte
	if _, err := io.ReadFull(reader, size[:]); err != nil {
		return nil, fmt.Errorf("read the snapshot: %w", err)
	}
	return io.LimitReader(reader, int64(binary.LittleEndian.Uint64(size[:]))), nil
}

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
