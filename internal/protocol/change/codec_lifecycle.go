package change

import "github.com/tablesplit/tablesplit/internal/protocol/wire"

// A generation is 0 until the first command of cluster version 2, and every message then has its version 1 encoding.
const (
	generationExtension = "generation"
	lifecycleExtension  = "lifecycle"
	revisionExtension   = "revision"
)

func encodeGeneration(out *wire.Writer, generation uint64) {
	if out.Extension(generationExtension, generation != 0) {
		out.Uvarint(generation)
	}
}

func decodeGeneration(in *wire.Reader) uint64 {
	if in.Extension(generationExtension) {
		return in.Uvarint()
	}
	return 0
}

// Encode implements wire.Message.
func (l *Lifecycle) Encode(out *wire.Writer) {
	if out.Extension(lifecycleExtension, *l != Lifecycle{}) {
		out.Uvarint(uint64(l.Mode))
		out.Uvarint(l.SplitGeneration)
		out.Uvarint(l.CommandGeneration)
	}
}

// Decode implements wire.Message.
func (l *Lifecycle) Decode(in *wire.Reader) {
	if *l = (Lifecycle{}); in.Extension(lifecycleExtension) {
		l.Mode = Mode(in.Bounded(uint64(ModeFinished)))
		l.SplitGeneration = in.Uvarint()
		l.CommandGeneration = in.Uvarint()
	}
}

// Encode implements wire.Message.
func (r *Reset) Encode(out *wire.Writer) {
	out.Bool(r.Discard)
	isCommand := r.Generation != 0 || r.Action != ActionRefill || len(r.Owners)+len(r.Migrations) > 0
	if out.Extension(lifecycleExtension, isCommand) {
		out.Uvarint(uint64(r.Action))
		out.Uvarint(r.Generation)
		wire.EncodeList(out, r.Owners)
		out.Bytes(r.Migrations)
	}
}

// Decode implements wire.Message.
func (r *Reset) Decode(in *wire.Reader) {
	if *r = (Reset{Discard: in.Bool()}); in.Extension(lifecycleExtension) {
		r.Action = Action(in.Bounded(uint64(ActionCancel)))
		r.Generation = in.Uvarint()
		r.Owners = wire.DecodeList[Ownership](in, nil)
		r.Migrations = in.Bytes()
	}
}
