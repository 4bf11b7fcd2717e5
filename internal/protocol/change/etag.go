package change

import (
	"encoding/base64"
	"fmt"

	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// ContentPositionLimit is where the log of a PostgreSQL source starts. The versions below it are hashes of rows.
const ContentPositionLimit = 1 << 40

// IsContentHash reports whether v, which a PostgreSQL table or one of its sinks has stored, is no log position.
func (v Version) IsContentHash() bool {
	return v.Less(Version{Epoch: InitialEpoch, Position: ContentPositionLimit})
}

// ETag names a state of a PostgreSQL row, and claims no order (R23).
//
// Version alone would do if it never changed without a write, but an abort drops the row API's versions, and a
// migration changes a hash of the contents. Validator is a second proof that the row is unchanged, which outlasts the
// event that ends the first. It is 0 if there is none. postgres/meta/etag.go computes and compares both.
type ETag struct {
	Version   Version
	Validator uint64
}

// String returns the opaque text form. It has no dot, and so is never that of a Version.
func (t ETag) String() string {
	var out wire.Writer
	t.Version.Encode(&out)
	out.Uvarint(t.Validator)
	return base64.RawURLEncoding.EncodeToString(out.Buffer)
}

// ParseETag parses a result of ETag.String. One of Version.String gives an ETag without a validator.
func ParseETag(text string) (ETag, error) {
	if version, err := ParseVersion(text); err == nil {
		return ETag{Version: version}, nil
	}
	var tag ETag
	encoded, err := base64.RawURLEncoding.Strict().DecodeString(text)
	in := wire.NewReader(encoded)
	tag.Version.Decode(in)
	tag.Validator = in.Uvarint()
	if err != nil || in.Finish() != nil || tag.Version.IsZero() {
		return ETag{}, fmt.Errorf("%.100q is not the text of an ETag", text)
	}
	return tag, nil
}

const validatorExtension, needsValidatorExtension = "validator", "needs validator"

func encodeValidator(out *wire.Writer, validator uint64) {
	if out.Extension(validatorExtension, validator != 0) {
		out.Uvarint(validator)
	}
}

func decodeValidator(in *wire.Reader) uint64 {
	if !in.Extension(validatorExtension) {
		return 0
	}
	return in.Uvarint()
}
