package query

import (
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// encodeCell keeps NULL and the empty string apart, which wire.Writer.Bytes does not.
func encodeCell(out *wire.Writer, cell []byte) {
	out.Bool(cell != nil)
	if cell != nil {
		out.Bytes(cell)
	}
}

func decodeCell(in *wire.Reader) []byte {
	if !in.Bool() {
		return nil
	}
	if cell := in.Bytes(); cell != nil {
		return cell
	}
	return []byte{}
}

// Encode implements wire.Message.
func (q *Query) Encode(out *wire.Writer) {
	wire.EncodeList(out, q.Conditions)
	out.Int(q.SortColumn - KeyOrder)
	out.Bool(q.Descending)
	out.Int(q.Limit)
	out.Bool(q.After != nil)
	if q.After != nil {
		q.After.Encode(out)
	}
	out.Int(len(q.Facets))
	for _, column := range q.Facets {
		out.Int(column)
	}
	change.EncodeColumns(out, change.ExpectedColumnsExtension, q.ExpectedColumns)
}

// Decode implements wire.Message. The result has yet to pass Validate.
func (q *Query) Decode(in *wire.Reader) {
	*q = Query{}
	for range in.Bounded(maxConditionCount) {
		var condition Condition
		condition.Decode(in)
		q.Conditions = append(q.Conditions, condition)
	}
	q.SortColumn, q.Descending, q.Limit = in.Int()+KeyOrder, in.Bool(), in.Int()
	if in.Bool() {
		q.After = &Position{}
		q.After.Decode(in)
	}
	for range in.Bounded(MaxFacetCount) {
		q.Facets = append(q.Facets, in.Int())
	}
	q.ExpectedColumns = change.DecodeColumns(in, change.ExpectedColumnsExtension)
}

// Encode implements wire.Message.
func (c *Condition) Encode(out *wire.Writer) {
	out.Int(c.Column)
	out.Byte(byte(c.Operator))
	out.Int(len(c.Values))
	for _, cell := range c.Values {
		encodeCell(out, cell)
	}
	for _, bound := range []Bound{c.Lower, c.Upper} {
		encodeCell(out, bound.Cell)
		out.Bool(bound.IsExclusive)
	}
}

// Decode implements wire.Message.
func (c *Condition) Decode(in *wire.Reader) {
	*c = Condition{Column: in.Int(), Operator: Operator(in.Byte())}
	for range in.Bounded(MaxValueCount) {
		c.Values = append(c.Values, decodeCell(in))
	}
	c.Lower = Bound{decodeCell(in), in.Bool()}
	c.Upper = Bound{decodeCell(in), in.Bool()}
}

// Encode implements wire.Message.
func (p *Position) Encode(out *wire.Writer) {
	encodeCell(out, p.Term)
	out.Bytes(p.Key)
}

// Decode implements wire.Message.
func (p *Position) Decode(in *wire.Reader) { *p = Position{decodeCell(in), in.Bytes()} }

// Encode implements wire.Message.
func (h *Hit) Encode(out *wire.Writer) {
	h.Position.Encode(out)
	out.Bytes(h.Value)
	h.Version.Encode(out)
}

// Decode implements wire.Message.
func (h *Hit) Decode(in *wire.Reader) {
	h.Position.Decode(in)
	h.Value = in.Bytes()
	h.Version.Decode(in)
}

// Encode implements wire.Message.
func (f *FacetCount) Encode(out *wire.Writer) {
	encodeCell(out, f.Cell)
	out.Uvarint(uint64(f.Count))
}

// Decode implements wire.Message.
func (f *FacetCount) Decode(in *wire.Reader) { *f = FacetCount{decodeCell(in), int64(in.Uvarint())} }

// Encode implements wire.Message.
func (f *Facet) Encode(out *wire.Writer) {
	out.Int(f.Column)
	wire.EncodeList(out, f.Counts)
}

// Decode implements wire.Message.
func (f *Facet) Decode(in *wire.Reader) { *f = Facet{in.Int(), wire.DecodeList[FacetCount](in, nil)} }

// Encode implements wire.Message.
func (r *Result) Encode(out *wire.Writer) {
	out.Uvarint(uint64(r.Total))
	wire.EncodeList(out, r.Hits)
	out.Bool(r.HasMore)
	wire.EncodeList(out, r.Facets)
	out.Bool(r.IsComplete)
	change.EncodeColumns(out, change.AbsentColumnsExtension, r.AbsentColumns)
}

// Decode implements wire.Message.
func (r *Result) Decode(in *wire.Reader) {
	*r = Result{
		Total: int64(in.Uvarint()), Hits: wire.DecodeList[Hit](in, nil), HasMore: in.Bool(),
		Facets: wire.DecodeList[Facet](in, nil), IsComplete: in.Bool(),
		AbsentColumns: change.DecodeColumns(in, change.AbsentColumnsExtension),
	}
}
