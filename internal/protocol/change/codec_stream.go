package change

import (
	"math"

	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// Encode implements wire.Message.
func (v *Version) Encode(out *wire.Writer) {
	out.Uvarint(uint64(v.Epoch))
	out.Uvarint(v.Position)
}

// Decode implements wire.Message.
func (v *Version) Decode(in *wire.Reader) {
	v.Epoch = uint32(in.Bounded(math.MaxUint32))
	v.Position = in.Uvarint()
}

// Encode implements wire.Message.
func (s *ShardVersion) Encode(out *wire.Writer) {
	out.Int(s.Shard)
	s.Version.Encode(out)
}

// Decode implements wire.Message.
func (s *ShardVersion) Decode(in *wire.Reader) {
	s.Shard = decodeShard(in)
	s.Version.Decode(in)
}

// Encode implements wire.Message.
func (r *KeyRange) Encode(out *wire.Writer) {
	out.Bytes(r.Start)
	out.Bytes(r.End)
}

// Decode implements wire.Message.
func (r *KeyRange) Decode(in *wire.Reader) {
	r.Start = in.Bytes()
	r.End = in.Bytes()
}

// The encoded kinds of a RecordPut in cluster version 2.
const (
	// encodedPutWithColumns is followed by ChangedColumns (uvarint).
	encodedPutWithColumns RecordKind = 0x80 + iota
	encodedPutWithPatch
)

// Encode implements wire.Message.
func (r *Record) Encode(out *wire.Writer) {
	out.Uvarint(r.Position)
	switch {
	case r.Kind == RecordPut && r.IsPatch:
		out.Byte(byte(encodedPutWithPatch))
	case r.Kind == RecordPut && r.ChangedColumns != 0:
		out.Byte(byte(encodedPutWithColumns))
		out.Uvarint(r.ChangedColumns)
	default:
		out.Byte(byte(r.Kind))
	}
	encodeLogID(out, r.Origin)
	out.Int(r.Shard)
	r.Version.Encode(out)
	out.Bytes(r.Key)
	out.Bytes(r.Value)
	r.Request.Encode(out)
	out.Byte(byte(r.Outcome))
	encodeValidator(out, r.Validator)
}

// Decode implements wire.Message.
func (r *Record) Decode(in *wire.Reader) {
	r.Position = in.Uvarint()
	switch r.Kind, r.ChangedColumns, r.IsPatch = RecordKind(in.Byte()), 0, false; {
	case r.Kind == encodedPutWithPatch:
		r.Kind, r.IsPatch = RecordPut, true
	case r.Kind == encodedPutWithColumns:
		r.Kind, r.ChangedColumns = RecordPut, in.Uvarint()
	case r.Kind < RecordPut || r.Kind > RecordJump:
		in.Fail()
	}
	r.Origin = decodeLogID(in)
	r.Shard = decodeShard(in)
	r.Version.Decode(in)
	r.Key = in.Bytes()
	r.Value = in.Bytes()
	r.Request.Decode(in)
	r.Outcome = Outcome(in.Enum(byte(OutcomeRejected)))
	r.Validator = decodeValidator(in)
}

// Encode implements wire.Message.
func (p *Page) Encode(out *wire.Writer) {
	out.Uvarint(p.After)
	out.Uvarint(p.Through)
	wire.EncodeList(out, p.Records)
}

// Decode implements wire.Message.
func (p *Page) Decode(in *wire.Reader) {
	p.After = in.Uvarint()
	p.Through = in.Uvarint()
	p.Records = wire.DecodeList(in, p.Records)
}

// Encode implements wire.Message.
func (b *Batch) Encode(out *wire.Writer) {
	encodeLogID(out, b.Log)
	out.Uvarint(b.ReaderTerm)
	b.Page.Encode(out)
	encodeGeneration(out, b.Generation)
}

// Decode implements wire.Message.
func (b *Batch) Decode(in *wire.Reader) {
	b.Log = decodeLogID(in)
	b.ReaderTerm = in.Uvarint()
	b.Page.Decode(in)
	b.Generation = decodeGeneration(in)
}

// Encode implements wire.Message.
func (b *BatchResult) Encode(out *wire.Writer) {
	out.Uvarint(b.Cursor)
}

// Decode implements wire.Message.
func (b *BatchResult) Decode(in *wire.Reader) {
	b.Cursor = in.Uvarint()
}

const voidsReceiptsExtension, descriptionExtension = "voids receipts", "description"

// Encode implements wire.Message.
func (j *Join) Encode(out *wire.Writer) {
	if out.Extension(descriptionExtension, j.Description != "") {
		out.String(j.Description)
	}
	encodeLogID(out, j.Log)
	out.Uvarint(j.ReaderTerm)
	out.Uvarint(j.Previous)
	out.Uvarint(j.Position)
	wire.EncodeList(out, j.Owners)
	encodeGeneration(out, j.Generation)
	out.Extension(voidsReceiptsExtension, j.VoidsReceipts)
}

// Decode implements wire.Message.
func (j *Join) Decode(in *wire.Reader) {
	if j.Description = ""; in.Extension(descriptionExtension) {
		j.Description = string(in.Bytes())
	}
	j.Log = decodeLogID(in)
	j.ReaderTerm = in.Uvarint()
	j.Previous = in.Uvarint()
	j.Position = in.Uvarint()
	j.Owners = wire.DecodeList(in, j.Owners)
	j.Generation = decodeGeneration(in)
	j.VoidsReceipts = in.Extension(voidsReceiptsExtension)
}

// Encode implements wire.Message.
func (o *Ownership) Encode(out *wire.Writer) {
	out.Int(o.Shard)
	out.Uvarint(uint64(o.Epoch))
	out.Uvarint(o.Fence)
}

// Decode implements wire.Message.
func (o *Ownership) Decode(in *wire.Reader) {
	o.Shard = decodeShard(in)
	o.Epoch = uint32(in.Bounded(math.MaxUint32))
	o.Fence = in.Uvarint()
}

// Encode implements wire.Message.
func (h *Handoff) Encode(out *wire.Writer) {
	out.Byte(byte(h.Kind))
	h.Ownership.Encode(out)
	encodeGeneration(out, h.Generation)
}

// Decode implements wire.Message.
func (h *Handoff) Decode(in *wire.Reader) {
	h.Kind = RecordKind(in.Enum(byte(RecordAbort)))
	h.Ownership.Decode(in)
	h.Generation = decodeGeneration(in)
}
