package search

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// A manifest's magic ends with the format version. Version 2 has compact masks.
const manifestMagicV1, manifestMagicV2 = "TSIDX001", "TSIDX002"

// manifest is, with the files that it lists, the exact state of a partition at one log index.
// It holds the memtables' rows itself, so it does not depend on a flush.
type manifest struct {
	layout       *segment.Layout
	appliedIndex uint64
	state        change.State
	runs         [][]listedSegment
	rows         []change.Row
}

type listedSegment struct {
	fileNumber uint64
	// ordinal is the segment's index within its file.
	ordinal int
	masked  segment.Bitset
}

func encodeRun(out *wire.Writer, segments []listedSegment) {
	out.Int(len(segments))
	for _, listed := range segments {
		out.Uvarint(listed.fileNumber)
		out.Int(listed.ordinal)
		listed.masked.EncodeCompact(out)
	}
}

func decodeRun(in *wire.Reader, magic string) []listedSegment {
	segments := make([]listedSegment, in.Count(1))
	for i := range segments {
		listed := &segments[i]
		if listed.fileNumber, listed.ordinal = in.Uvarint(), in.Int(); magic == manifestMagicV1 {
			listed.masked.Decode(in)
		} else {
			listed.masked.DecodeCompact(in)
		}
	}
	return segments
}

// newManifest returns the manifest of a whole view and its files, which are valid as long as the view is.
func newManifest(whole *view) (*manifest, map[uint64]*segmentFile) {
	m := &manifest{
		layout: whole.layout, appliedIndex: whole.appliedIndex, state: *whole.state,
		runs: make([][]listedSegment, len(whole.runs)),
	}
	files := map[uint64]*segmentFile{}
	for i, parts := range whole.runs {
		for _, stored := range parts {
			file := stored.part.file
			files[file.number] = file
			m.runs[i] = append(m.runs[i], listedSegment{file.number, slices.Index(file.segments, stored.part.segment), stored.masked.rows})
		}
	}
	for _, p := range whole.memtables {
		for row := range p.rows {
			if !p.masked.rows.Contains(row) {
				m.rows = append(m.rows, p.rows[row])
			}
		}
	}
	return m, files
}

func (p *partition) encodeManifest(m *manifest) []byte {
	size := 1 << 12
	for i := range m.rows {
		size += len(m.rows[i].Key) + len(m.rows[i].Value) + 16
	}
	for _, listed := range m.runs {
		for i := range listed {
			size += min(8*len(listed[i].masked), 2*listed[i].masked.Count()) + 16
		}
	}
	out := wire.Writer{Buffer: append(make([]byte, 0, size), manifestMagicV2...)}
	out.Uint64(m.layout.GetFingerprint())
	if migrations := m.layout.GetSchema().EncodeMigrations(); out.Extension("migrations", len(migrations) > 0) {
		out.Bytes(migrations)
	}
	out.Int(p.engine.options.ShardCount)
	out.Int(p.engine.options.PartitionCount)
	out.Uvarint(m.appliedIndex)
	m.state.Encode(&out)
	out.Int(len(m.runs))
	for _, listed := range m.runs {
		encodeRun(&out, listed)
	}
	wire.EncodeList(&out, m.rows)
	out.Uint64(xxh3.Hash(out.Buffer))
	return out.Buffer
}

func (p *partition) decodeManifest(data []byte) (*manifest, error) {
	end, magic := len(data)-8, string(data[:min(len(data), len(manifestMagicV1))])
	if end < len(magic) || magic != manifestMagicV1 && magic != manifestMagicV2 {
		return nil, failure.New(failure.Corrupt, "the manifest starts with %q; expected format %q or %q",
			magic, manifestMagicV1, manifestMagicV2)
	}
	if actual, expected := xxh3.Hash(data[:end]), binary.LittleEndian.Uint64(data[end:]); actual != expected {
		return nil, failure.New(failure.Corrupt, "the manifest has checksum %016x; expected %016x", actual, expected)
	}
	in, options := wire.NewReader(data[len(magic):end]), &p.engine.options
	fingerprint := in.Uint64()
	var migrations []byte
	if in.Extension("migrations") {
		migrations = in.Bytes()
	}
	layout, err := deriveLayout(p.engine.layout, migrations)
	if err != nil || fingerprint != layout.GetFingerprint() {
		return nil, failure.New(failure.Refused, "the index was built for a schema with other columns, types or search modes")
	}
	if shardCount, partitionCount := in.Int(), in.Int(); shardCount != options.ShardCount || partitionCount != options.PartitionCount {
		return nil, failure.New(failure.Refused, "the index was built for %d shards in %d partitions, but the configuration has %d in %d",
			shardCount, partitionCount, options.ShardCount, options.PartitionCount)
	}
	m := &manifest{layout: layout, appliedIndex: in.Uvarint()}
	m.state.Decode(in)
	for range in.Count(1) {
		m.runs = append(m.runs, decodeRun(in, magic))
	}
	m.rows = wire.DecodeList[change.Row](in, nil)
	if err := in.Finish(); err != nil {
		return nil, failure.New(failure.Corrupt, "the manifest: %v", err)
	}
	// The state outlives the manifest's buffer, which its key ranges would keep in memory.
	return m, wire.Unmarshal(wire.Marshal(&m.state), &m.state)
}

// buildIndex returns the index that m describes. files has its open files.
func (p *partition) buildIndex(m *manifest, files map[uint64]*segmentFile) (index, error) {
	built := index{memtableRows: p.engine.limits.memtableRows}
	for _, row := range m.rows {
		built.putRow(row)
	}
	for _, listedRun := range m.runs {
		added := &run{}
		built.insertRun(len(built.runs), added)
		for _, listed := range listedRun {
			file := files[listed.fileNumber]
			if file == nil || listed.ordinal >= len(file.segments) {
				built.dropAll()
				return built, failure.New(failure.Corrupt, "%s lacks segment %d", p.directory.getSegmentPath(listed.fileNumber), listed.ordinal)
			}
			added.parts = append(added.parts, newSegmentPart(file, file.segments[listed.ordinal], listed.masked))
		}
	}
	return built, nil
}
