package change

import (
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"slices"
)

// Encode implements wire.Message.
func (s *Snapshot) Encode(out *wire.Writer) {
	out.Int(s.Shard)
	s.Low.Encode(out)
	s.High.Encode(out)
}

// Decode implements wire.Message.
func (s *Snapshot) Decode(in *wire.Reader) {
	s.Shard = decodeShard(in)
	s.Low.Decode(in)
	s.High.Decode(in)
}

// Encode implements wire.Message.
func (s *Scan) Encode(out *wire.Writer) {
	// The extension comes first, so that no truncated encoding is a valid one.
	EncodeColumns(out, "columns", s.Columns)
	s.Range.Encode(out)
	EncodeShards(out, s.Shards)
	out.Int(s.MaxBytes)
}

// Decode implements wire.Message.
func (s *Scan) Decode(in *wire.Reader) {
	s.Columns = DecodeColumns(in, "columns")
	s.Range.Decode(in)
	s.Shards = DecodeShards(in)
	s.MaxBytes = in.Int()
}

// Encode implements wire.Message.
func (s *ScanResult) Encode(out *wire.Writer) {
	encodeRevisions(out, s.HistoryID)
	s.Range.Encode(out)
	wire.EncodeList(out, s.Snapshots)
}

// Decode implements wire.Message.
func (s *ScanResult) Decode(in *wire.Reader) {
	s.HistoryID = decodeRevisions(in)
	s.Range.Decode(in)
	s.Snapshots = wire.DecodeList(in, s.Snapshots)
}

// Encode implements wire.Message.
func (c *Chunk) Encode(out *wire.Writer) {
	c.Range.Encode(out)
	wire.EncodeList(out, c.Snapshots)
	encodeGeneration(out, c.Generation)
}

// Decode implements wire.Message.
func (c *Chunk) Decode(in *wire.Reader) {
	c.Range.Decode(in)
	c.Snapshots = wire.DecodeList(in, c.Snapshots)
	c.Generation = decodeGeneration(in)
}

// Encode implements wire.Message.
func (p *Patch) Encode(out *wire.Writer) {
	encodeRevisions(out, p.Revisions)
	wire.EncodeList(out, p.Snapshots)
	wire.EncodeList(out, p.Rows)
	wire.EncodeList(out, p.Completed)
	encodeGeneration(out, p.Generation)
}

// Decode implements wire.Message.
func (p *Patch) Decode(in *wire.Reader) {
	p.Revisions = decodeRevisions(in)
	p.Snapshots = wire.DecodeList(in, p.Snapshots)
	p.Rows = wire.DecodeList(in, p.Rows)
	p.Completed = wire.DecodeList(in, p.Completed)
	p.Generation = decodeGeneration(in)
}

// Encode implements wire.Message.
func (f *Fingerprint) Encode(out *wire.Writer) {
	out.Int(f.Shard)
	out.Bytes(f.Key)
	f.Version.Encode(out)
	out.Uint64(f.Hash)
	out.Uint64(f.ProjectedHash)
}

// Decode implements wire.Message.
func (f *Fingerprint) Decode(in *wire.Reader) {
	f.Shard = decodeShard(in)
	f.Key = in.Bytes()
	f.Version.Decode(in)
	f.Hash = in.Uint64()
	f.ProjectedHash = in.Uint64()
	f.ColumnHashes = "" // They follow the page.
}

const columnHashesExtension = "column hashes"

// Encode implements wire.Message.
func (f *FingerprintPage) Encode(out *wire.Writer) {
	wire.EncodeList(out, f.Fingerprints)
	hasColumnHashes := slices.ContainsFunc(f.Fingerprints, func(row Fingerprint) bool { return row.ColumnHashes != "" })
	if out.Extension(columnHashesExtension, hasColumnHashes) {
		for i := range f.Fingerprints {
			out.String(string(f.Fingerprints[i].ColumnHashes))
		}
	}
}

// Decode implements wire.Message.
func (f *FingerprintPage) Decode(in *wire.Reader) {
	f.Fingerprints = wire.DecodeList(in, f.Fingerprints)
	if in.Extension(columnHashesExtension) {
		for i := range f.Fingerprints {
			f.Fingerprints[i].ColumnHashes = ColumnHashes(in.String())
		}
	}
}

// Encode implements wire.Message.
func (b *Bucket) Encode(out *wire.Writer) {
	out.Bytes(b.LastKey)
	out.Uint64(b.Digest)
}

// Decode implements wire.Message.
func (b *Bucket) Decode(in *wire.Reader) {
	b.LastKey = in.Bytes()
	b.Digest = in.Uint64()
}

// Encode implements wire.Message.
func (s *ShardBuckets) Encode(out *wire.Writer) {
	out.Int(s.Shard)
	wire.EncodeList(out, s.Buckets)
}

// Decode implements wire.Message.
func (s *ShardBuckets) Decode(in *wire.Reader) {
	s.Shard = decodeShard(in)
	s.Buckets = wire.DecodeList(in, s.Buckets)
}

// Encode implements wire.Message.
func (c *Comparison) Encode(out *wire.Writer) {
	c.Range.Encode(out)
	EncodeKeys(out, c.Keys)
	wire.EncodeList(out, c.Expected)
	wire.EncodeList(out, c.After)
	out.Bool(c.IgnoreVersions)
	out.Bool(c.WithProjection)
	if out.Extension(revisionExtension, c.SchemaRevision != 0) {
		out.Int(c.SchemaRevision)
	}
}

// Decode implements wire.Message.
func (c *Comparison) Decode(in *wire.Reader) {
	c.Range.Decode(in)
	c.Keys = DecodeKeys(in)
	c.Expected = wire.DecodeList(in, c.Expected)
	c.After = wire.DecodeList(in, c.After)
	c.IgnoreVersions = in.Bool()
	c.WithProjection = in.Bool()
	if c.SchemaRevision = 0; in.Extension(revisionExtension) {
		c.SchemaRevision = in.Int()
	}
}

// Encode implements wire.Message.
func (c *ComparisonResult) Encode(out *wire.Writer) {
	wire.EncodeList(out, c.Snapshots)
	wire.EncodeList(out, c.Mismatches)
	out.Int(c.RowCount)
}

// Decode implements wire.Message.
func (c *ComparisonResult) Decode(in *wire.Reader) {
	c.Snapshots = wire.DecodeList(in, c.Snapshots)
	c.Mismatches = wire.DecodeList(in, c.Mismatches)
	c.RowCount = in.Int()
}

// Encode implements wire.Message.
func (b *BucketIndex) Encode(out *wire.Writer) {
	out.Int(b.Shard)
	out.Int(b.Index)
}

// Decode implements wire.Message.
func (b *BucketIndex) Decode(in *wire.Reader) {
	b.Shard = decodeShard(in)
	b.Index = in.Int()
}
