package change

import (
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// Encode implements wire.Message.
func (r *Receipt) Encode(out *wire.Writer) {
	out.Int(r.Shard)
	r.Request.Encode(out)
	r.Result.Encode(out)
}

// Decode implements wire.Message.
func (r *Receipt) Decode(in *wire.Reader) {
	r.Shard = decodeShard(in)
	r.Request.Decode(in)
	r.Result.Decode(in)
}

// Encode implements wire.Message.
func (r *ReceiptPage) Encode(out *wire.Writer) {
	encodeRevisions(out, r.Revisions)
	wire.EncodeList(out, r.Snapshots)
	wire.EncodeList(out, r.Receipts)
	out.Bool(r.IsLast)
	encodeGeneration(out, r.Generation)
}

// Decode implements wire.Message.
func (r *ReceiptPage) Decode(in *wire.Reader) {
	r.Revisions = decodeRevisions(in)
	r.Snapshots = wire.DecodeList(in, r.Snapshots)
	r.Receipts = wire.DecodeList(in, r.Receipts)
	r.IsLast = in.Bool()
	r.Generation = decodeGeneration(in)
}

// Encode implements wire.Message.
func (w *Write) Encode(out *wire.Writer) {
	w.Request.Encode(out)
	out.Byte(byte(w.Operation))
	out.Bytes(w.Key)
	out.Bytes(w.Value)
	w.IfVersion.Encode(out)
	encodeOmittedColumns(out, w.OmittedColumns)
	if out.Extension(attemptExtension, !w.Attempt.IsZero()) {
		w.Attempt.Encode(out)
	}
	encodeValidator(out, w.IfValidator)
	out.Extension(needsValidatorExtension, w.NeedsValidator)
}

// Decode implements wire.Message.
func (w *Write) Decode(in *wire.Reader) {
	w.Request.Decode(in)
	w.Operation = Operation(in.Enum(byte(OperationDelete)))
	w.Key = in.Bytes()
	w.Value = in.Bytes()
	w.IfVersion.Decode(in)
	w.OmittedColumns = decodeOmittedColumns(in)
	w.Attempt = RequestID{}
	if in.Extension(attemptExtension) {
		w.Attempt.Decode(in)
	}
	w.IfValidator = decodeValidator(in)
	w.NeedsValidator = in.Extension(needsValidatorExtension)
}

// Encode implements wire.Message.
func (w *WriteResult) Encode(out *wire.Writer) {
	out.Byte(byte(w.Outcome))
	w.Version.Encode(out)
	encodeValidator(out, w.Validator)
}

// Decode implements wire.Message.
func (w *WriteResult) Decode(in *wire.Reader) {
	w.Outcome = Outcome(in.Enum(byte(OutcomeRejected)))
	w.Version.Decode(in)
	w.Validator = decodeValidator(in)
}

// Encode implements wire.Message.
func (w *WriteBatch) Encode(out *wire.Writer) {
	w.Request.Encode(out)
	wire.EncodeList(out, w.Rows)
}

// Decode implements wire.Message.
func (w *WriteBatch) Decode(in *wire.Reader) {
	w.Request.Decode(in)
	w.Rows = wire.DecodeList(in, w.Rows)
}

// Encode implements wire.Message.
func (r *Read) Encode(out *wire.Writer) {
	out.Bytes(r.Key)
	out.Bool(r.OwnerOnly)
	EncodeColumns(out, ExpectedColumnsExtension, r.ExpectedColumns)
	out.Extension(needsValidatorExtension, r.NeedsValidator)
}

// Decode implements wire.Message.
func (r *Read) Decode(in *wire.Reader) {
	r.Key = in.Bytes()
	r.OwnerOnly = in.Bool()
	r.ExpectedColumns = DecodeColumns(in, ExpectedColumnsExtension)
	r.NeedsValidator = in.Extension(needsValidatorExtension)
}

// Encode implements wire.Message.
func (r *ReadResult) Encode(out *wire.Writer) {
	r.Version.Encode(out)
	out.Bytes(r.Value)
	EncodeColumns(out, AbsentColumnsExtension, r.AbsentColumns)
	encodeValidator(out, r.Validator)
}

// Decode implements wire.Message.
func (r *ReadResult) Decode(in *wire.Reader) {
	r.Version.Decode(in)
	r.Value = in.Bytes()
	r.AbsentColumns = DecodeColumns(in, AbsentColumnsExtension)
	r.Validator = decodeValidator(in)
}

// Encode implements wire.Message.
func (r *Row) Encode(out *wire.Writer) {
	out.Int(r.Shard)
	out.Bytes(r.Key)
	out.Bytes(r.Value)
	r.Version.Encode(out)
	out.Bool(r.Deleted)
	encodeOmittedColumns(out, r.OmittedColumns)
}

// Decode implements wire.Message.
func (r *Row) Decode(in *wire.Reader) {
	r.Shard = decodeShard(in)
	r.Key = in.Bytes()
	r.Value = in.Bytes()
	r.Version.Decode(in)
	r.Deleted = in.Bool()
	r.OmittedColumns = decodeOmittedColumns(in)
}

// Encode implements wire.Message.
func (r *RowPage) Encode(out *wire.Writer) {
	wire.EncodeList(out, r.Rows)
}

// Decode implements wire.Message.
func (r *RowPage) Decode(in *wire.Reader) {
	r.Rows = wire.DecodeList(in, r.Rows)
}

const omittedExtension, attemptExtension = "omitted", "attempt"

// The extensions of Read.ExpectedColumns and ReadResult.AbsentColumns, and of their equivalents in a search.
const ExpectedColumnsExtension, AbsentColumnsExtension = "expected columns", "absent columns"

func encodeOmittedColumns(out *wire.Writer, indexes []int) {
	EncodeColumns(out, omittedExtension, indexes)
}

func decodeOmittedColumns(in *wire.Reader) []int { return DecodeColumns(in, omittedExtension) }

// EncodeColumns appends the extension called name, unless indexes is empty.
func EncodeColumns(out *wire.Writer, name string, indexes []int) {
	if out.Extension(name, len(indexes) > 0) {
		out.Int(len(indexes))
		for _, index := range indexes {
			out.Int(index)
		}
	}
}

// DecodeColumns reads what EncodeColumns wrote.
func DecodeColumns(in *wire.Reader, name string) (indexes []int) {
	if in.Extension(name) {
		for count := in.Int(); len(indexes) < count && in.Err() == nil; {
			indexes = append(indexes, in.Int())
		}
	}
	return indexes
}
