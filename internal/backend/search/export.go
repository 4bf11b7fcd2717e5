package search

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// export serves one round of another replica's restore. An empty request gets each file's number and digest, and
// then the manifest. Any other request is the number of a file, and gets its contents.
type export struct {
	*snapshot
	manifest *manifest
	files    map[uint64]*segmentFile
}

// OpenExport implements replication.IncrementalStateMachine.
func (p *partition) OpenExport() (replication.Export, error) {
	opened, err := p.openSnapshot()
	if err != nil {
		return nil, err
	}
	e := &export{snapshot: opened}
	e.manifest, e.files = newManifest(e.whole)
	return e, nil
}

// computeDigest identifies the contents without reading them all.
func (f *segmentFile) computeDigest() []byte {
	var checksums wire.Writer
	for _, stored := range f.segments {
		checksums.Uint64(stored.GetChecksum())
	}
	digest := xxh3.Hash128(checksums.Buffer).Bytes()
	return digest[:]
}

func (e *export) Serve(_ context.Context, request []byte, send func([]byte) error) error {
	sendPages := func(data []byte) error {
		for item := range slices.Chunk(data, exportPageBytes) {
			if err := send(item); err != nil {
				return err
			}
		}
		return nil
	}
	if len(request) == 0 {
		var out wire.Writer
		out.Int(len(e.files))
		for number, file := range e.files {
			out.Uvarint(number)
			out.Bytes(file.computeDigest())
		}
		return sendPages(append(out.Buffer, e.partition.encodeManifest(e.manifest)...))
	}
	number := wire.NewReader(request).Uvarint()
	if e.files[number] == nil {
		return failure.New(failure.Invalid, "the export has no file %d", number)
	}
	return e.partition.sendFile(e.files[number], sendPages)
}
