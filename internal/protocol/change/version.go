// Package change defines the protocol that every store follows: versions, log records, chunks,
// the State machine that admits them, and the interfaces through which the splitter reaches a store.
// It performs no I/O. docs/architecture.md explains why the protocol is safe.
package change

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
)

// Version orders the changes of one shard (R1). Epoch rises by one at each handoff,
// and Position is the change's position in the log of that epoch's owner.
type Version struct {
	Epoch    uint32
	Position uint64
}

// InitialEpoch is the epoch of every shard before its first cutover.
const InitialEpoch uint32 = 1

// Compare orders by epoch and then by position.
func (v Version) Compare(other Version) int {
	return cmp.Or(cmp.Compare(v.Epoch, other.Epoch), cmp.Compare(v.Position, other.Position))
}

// Less reports whether v is older than other.
func (v Version) Less(other Version) bool {
	return v.Epoch < other.Epoch || v.Epoch == other.Epoch && v.Position < other.Position
}

// IsZero reports whether v is the zero Version, which no row has.
func (v Version) IsZero() bool { return v == Version{} }

// String returns "EPOCH.POSITION".
func (v Version) String() string {
	text := strconv.AppendUint(make([]byte, 0, 32), uint64(v.Epoch), 10)
	return string(strconv.AppendUint(append(text, '.'), v.Position, 10))
}

// ParseVersion parses "EPOCH.POSITION".
func ParseVersion(text string) (Version, error) {
	epochText, positionText, _ := strings.Cut(text, ".")
	epoch, epochErr := strconv.ParseUint(epochText, 10, 32)
	position, positionErr := strconv.ParseUint(positionText, 10, 64)
	if epochErr != nil || positionErr != nil {
		return Version{}, fmt.Errorf("version %q is not of the form EPOCH.POSITION", text)
	}
	return Version{Epoch: uint32(epoch), Position: position}, nil
}

// MarshalText implements encoding.TextMarshaler.
func (v Version) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (v *Version) UnmarshalText(text []byte) (err error) {
	*v, err = ParseVersion(string(text))
	return err
}

// ShardVersion is a point in one shard's history.
type ShardVersion struct {
	Shard   int
	Version Version
}

// LogID identifies a store that can own shards, and its change log. Shard n's LogID is n.
type LogID int

const (
	// TotalLog is the log of the total table, which is the source.
	TotalLog LogID = -1
	// NoLog is the identity of a sink that never owns a shard, such as a search partition.
	NoLog LogID = -2
)

// String returns "total", "shard/N" or "none".
func (id LogID) String() string {
	switch id {
	case TotalLog:
		return "total"
	case NoLog:
		return "none"
	default:
		return "shard/" + strconv.Itoa(int(id))
	}
}

// OwnerLog returns the write side of shard in epoch: the total table in odd epochs, the shard in even ones.
func OwnerLog(shard int, epoch uint32) LogID {
	if epoch%2 == 1 {
		return TotalLog
	}
	return LogID(shard)
}

// FindOwnedEpoch returns the lowest epoch from minEpoch on in which owner is the write side of shard.
// owner must be TotalLog or the shard's log.
func FindOwnedEpoch(shard int, owner LogID, minEpoch uint32) uint32 {
	if OwnerLog(shard, minEpoch) == owner {
		return minEpoch
	}
	return minEpoch + 1
}
