package search

import (
	"context"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/replication"
	"github.com/tablesplit/tablesplit/internal/wire"
)

// segmentChecksumBytes is the end of a segment that determines its contents.
const segmentChecksumBytes = 8

// export serves one round of another replica's restore. An empty request gets each file's number and digest, and
// then the manifest. Any other request is the number of a file, and gets its contents.
type export struct {
	*snapshot
	manifest *manifest
	files    map[uint64]*segmentFile
}

// OpenExport implements replication.IncrementalStateMachine.
func (p *partition) OpenExport() (replication.Export, error) {
	opened, err := p.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	e := &export{snapshot: opened.(*snapshot)}
	e.manifest, e.files = newManifest(e.whole)
	return e, nil
}

// computeDigest identifies the contents without reading them all.
func (f *segmentFile) computeDigest() []byte {
	hash, end := xxh3.New(), 0
	for _, stored := range f.segments {
		end += stored.GetByteCount()
		_, _ = hash.Write(f.data[end-segmentChecksumBytes : end])
	}
	digest := hash.Sum128().Bytes()
	return digest[:]
}

func (e *export) Serve(_ context.Context, request []byte, send func([]byte) error) error {
	var sendErr error // says nothing about this replica's files
	err := e.partition.checkStorage(guardReads(func() error {
		data, err := e.readAnswer(request)
		for item := range slices.Chunk(data, exportPageBytes) {
			if sendErr = send(item); sendErr != nil {
				break
			}
		}
		return err
	}))
	return errors.Join(err, sendErr)
}

func (e *export) readAnswer(request []byte) ([]byte, error) {
	if len(request) == 0 {
		var out wire.Writer
		out.Int(len(e.files))
		for number, file := range e.files {
			out.Uvarint(number)
			out.Bytes(file.computeDigest())
		}
		return append(out.Buffer, e.partition.encodeManifest(e.manifest)...), nil
	}
	number := wire.NewReader(request).Uvarint()
	file := e.files[number]
	if file == nil {
		return nil, failure.New(failure.Invalid, "the export has no file %d", number)
	}
	for _, stored := range file.segments {
		if err := stored.VerifyChecksum(); err != nil {
			return nil, err
		}
	}
	return file.data, nil
}
