package wire

import "bytes"

// extensionMarker overflows a variable-length integer. So no released encoding has it in place of an integer, a length,
// a boolean or its own end, and a reader that does not expect the extension fails instead of misreading it.
const extensionMarker = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff"

// Extension starts fields that were added to a released message, and returns isPresent. The caller appends the fields
// if it is true. If it is false nothing is appended, so the message keeps its released encoding.
//
//	if out.Extension("generation", s.Generation != 0) {
//		out.Uvarint(s.Generation)
//	}
//
// Extensions follow the message's released fields, in a fixed order. The message may be nested or in a list, but not
// directly before Raw bytes. name differs from those of the messages that contain this one or are contained in it.
func (w *Writer) Extension(name string, isPresent bool) bool {
	if isPresent {
		w.Buffer = append(w.Buffer, extensionMarker...)
		w.String(name)
	}
	return isPresent
}

// Extension reports whether the named extension is next. If so, the caller reads its fields.
func (r *Reader) Extension(name string) bool {
	rest, hasMarker := bytes.CutPrefix(r.remaining, []byte(extensionMarker))
	if !hasMarker {
		return false
	}
	next := Reader{remaining: rest}
	if string(next.Bytes()) != name {
		return false
	}
	r.remaining = next.remaining
	return true
}
