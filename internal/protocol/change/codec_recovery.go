package change

import (
	"math"

	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// Encode implements wire.Message.
func (j *Jump) Encode(out *wire.Writer) {
	out.Uvarint(j.From)
	out.Uvarint(j.To)
}

// Decode implements wire.Message.
func (j *Jump) Decode(in *wire.Reader) { *j = Jump{From: in.Uvarint(), To: in.Uvarint()} }

// Encode implements wire.Message.
func (r *Recovery) Encode(out *wire.Writer) {
	out.Uvarint(r.Revision)
	out.Bool(r.IsUnconfirmed)
	out.Bool(r.IsBlank)
	out.Bool(r.VoidsVerify)
	r.Shown.Encode(out)
	out.Uvarint(r.PeerHead)
	out.Uvarint(r.JumpEnds[0])
	out.Uvarint(r.JumpEnds[1])
	out.Extension("uncompared", r.IsUncompared)
	hasAcceptance := r.AcceptancePosition != 0 || r.IsAcceptanceInherited || r.IsAcceptanceUsed || r.PeerAcceptancePosition != 0
	if out.Extension("loss", r.RestartPosition != 0 || hasAcceptance || r.Discarded != Jump{} || !r.LastChange.IsZero()) {
		out.Uvarint(r.RestartPosition)
		out.Uvarint(r.AcceptancePosition)
		out.Bool(r.IsAcceptanceInherited)
		out.Bool(r.IsAcceptanceUsed)
		out.Uvarint(r.PeerAcceptancePosition)
		r.Discarded.Encode(out)
		r.LastChange.Encode(out)
	}
	if out.Extension("complete_through", !r.CompleteThrough.IsZero()) {
		r.CompleteThrough.Encode(out)
	}
	if out.Extension("abort_epoch", r.AbortEpoch != 0) {
		out.Uvarint(uint64(r.AbortEpoch))
	}
}

// Decode implements wire.Message.
func (r *Recovery) Decode(in *wire.Reader) {
	r.Revision = in.Uvarint()
	r.IsUnconfirmed = in.Bool()
	r.IsBlank = in.Bool()
	r.VoidsVerify = in.Bool()
	r.Shown.Decode(in)
	r.PeerHead = in.Uvarint()
	r.JumpEnds = [2]uint64{in.Uvarint(), in.Uvarint()}
	r.IsUncompared = in.Extension("uncompared")
	r.RestartPosition, r.Discarded, r.LastChange = 0, Jump{}, Version{}
	r.AcceptancePosition, r.IsAcceptanceInherited, r.IsAcceptanceUsed, r.PeerAcceptancePosition = 0, false, false, 0
	if in.Extension("loss") {
		r.RestartPosition = in.Uvarint()
		r.AcceptancePosition = in.Uvarint()
		r.IsAcceptanceInherited = in.Bool()
		r.IsAcceptanceUsed = in.Bool()
		r.PeerAcceptancePosition = in.Uvarint()
		r.Discarded.Decode(in)
		r.LastChange.Decode(in)
	}
	r.CompleteThrough = Version{}
	if in.Extension("complete_through") {
		r.CompleteThrough.Decode(in)
	}
	r.AbortEpoch = 0
	if in.Extension("abort_epoch") {
		r.AbortEpoch = uint32(in.Bounded(math.MaxUint32))
	}
}

// Encode implements wire.Message.
func (r *Restart) Encode(out *wire.Writer) {
	out.Extension("no_exemption", r.HasNoExemption)
	out.Uvarint(r.Nonce)
	out.Bool(r.IsForced)
}

// Decode implements wire.Message.
func (r *Restart) Decode(in *wire.Reader) {
	*r = Restart{HasNoExemption: in.Extension("no_exemption"), Nonce: in.Uvarint(), IsForced: in.Bool()}
}

// Encode implements wire.Message.
func (a *Amendment) Encode(out *wire.Writer) {
	a.Ownership.Encode(out)
	out.Bool(a.IsCopied)
	a.Recovery.Encode(out)
	out.Uvarint(uint64(a.NewEpoch))
	out.Uvarint(a.LostPosition)
}

// Decode implements wire.Message.
func (a *Amendment) Decode(in *wire.Reader) {
	a.Ownership.Decode(in)
	a.IsCopied = in.Bool()
	a.Recovery.Decode(in)
	a.NewEpoch = uint32(in.Bounded(math.MaxUint32))
	a.LostPosition = in.Uvarint()
}

// encodeRevisions starts a message, so that no truncated encoding is a valid one.
func encodeRevisions(out *wire.Writer, revisions uint64) {
	if out.Extension("revisions", revisions != 0) {
		out.Uvarint(revisions)
	}
}

func decodeRevisions(in *wire.Reader) uint64 {
	if in.Extension("revisions") {
		return in.Uvarint()
	}
	return 0
}
