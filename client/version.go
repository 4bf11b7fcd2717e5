package client

import (
	"cmp"
	"fmt"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// Version names a state of one row, for IfVersion.
//
// If IsOrdered, Epoch and Position order the row's changes, and the text form is "EPOCH.POSITION". That is always so
// on the built-in store. On PostgreSQL only the changes that a stream has brought to a copy have an order. Any other
// Version is an opaque ETag, whose Epoch and Position are 0.
type Version struct {
	Epoch    uint32
	Position uint64
	opaque   change.ETag
}

func newOrderedVersion(version change.Version) Version {
	return Version{Epoch: version.Epoch, Position: version.Position}
}

// ParseVersion parses a result of Version.String, which is also an HTTP ETag without its quotation marks.
func ParseVersion(text string) (Version, error) {
	if version, err := change.ParseVersion(text); err == nil {
		return newOrderedVersion(version), nil
	}
	tag, err := change.ParseETag(text)
	if err != nil {
		return Version{}, fmt.Errorf("version %.100q is neither of the form EPOCH.POSITION nor an ETag", text)
	}
	return Version{opaque: tag}, nil
}

// IsZero reports whether v is the zero Version, which no row has.
func (v Version) IsZero() bool { return v == Version{} }

// IsOrdered reports whether v is no opaque ETag.
func (v Version) IsOrdered() bool { return v.opaque == change.ETag{} }

// Compare orders by epoch and then by position. Its result is meaningless unless both versions are ordered.
func (v Version) Compare(other Version) int {
	return cmp.Or(cmp.Compare(v.Epoch, other.Epoch), cmp.Compare(v.Position, other.Position))
}

// Less reports whether v is known to be older than other. It is false unless both are ordered.
func (v Version) Less(other Version) bool {
	return v.IsOrdered() && other.IsOrdered() && v.Compare(other) < 0
}

// String returns "EPOCH.POSITION" or the opaque ETag.
func (v Version) String() string {
	if v.IsOrdered() {
		return v.getCondition().Version.String()
	}
	return v.opaque.String()
}

// MarshalText implements encoding.TextMarshaler.
func (v Version) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (v *Version) UnmarshalText(text []byte) (err error) {
	*v, err = ParseVersion(string(text))
	return err
}

// getCondition returns what a store compares for IfVersion(v).
func (v Version) getCondition() change.ETag {
	if v.IsOrdered() {
		return change.ETag{Version: change.Version{Epoch: v.Epoch, Position: v.Position}}
	}
	return v.opaque
}

func (c *Client) isPostgreSQL() bool { return c.router.Routes().AppliesDefaults }

// convertVersion returns what the caller gets for the version that a copy has stored. from is "" for the write side.
//
// A PostgreSQL write side numbers a row API write before its log's reader does, and numbers no plain SQL write. So a
// version has an order only if it has come through another store's log.
func (c *Client) convertVersion(from Copy, stored change.ETag) Version {
	isFromTotalLog := change.OwnerLog(0, stored.Version.Epoch) == change.TotalLog
	isStreamed := from == Search || from == Total && !isFromTotalLog || from == Shards && isFromTotalLog
	if isStreamed && !stored.Version.IsContentHash() || !c.isPostgreSQL() {
		return newOrderedVersion(stored.Version)
	}
	return Version{opaque: stored}
}
