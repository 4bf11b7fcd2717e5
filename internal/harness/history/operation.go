// Package history records what clients sent and received and checks the record
// against the guarantees in docs/guarantees.md.
//
// The package imports nothing from the system that it checks. A row is named by
// a key index, and its contents by the ids of the writes that produced them.
package history

import (
	"fmt"
	"math"
	"time"
)

// Version is a row version packed so that integer order is version order. Zero
// means that the version is not known.
type Version uint64

const positionBits = 44

// PreloadedVersion stands for the version of a preloaded row where the copies need not agree on one.
// It is below the version of every write.
const PreloadedVersion Version = 1

// NewVersion packs an epoch below 2^19 and a position below 2^44.
func NewVersion(epoch uint32, position uint64) Version {
	return Version(uint64(epoch)<<positionBits | position)
}

// Epoch returns the version's epoch.
func (v Version) Epoch() uint32 { return uint32(v >> positionBits) }

// Position returns the version's log position.
func (v Version) Position() uint64 { return uint64(v) & (1<<positionBits - 1) }

func (v Version) String() string { return fmt.Sprintf("%d.%d", v.Epoch(), v.Position()) }

// Value identifies the contents of a row. The zero Value is the preloaded row.
type Value struct {
	Base uint32 // id of the last write that set every column
	Last uint32 // id of the last write; differs from Base after a patch
}

// Kind is the type of an operation.
type Kind uint8

// The kinds from Insert to Delete are writes.
const (
	Insert Kind = iota + 1
	Put
	Patch
	Delete
	Resend // an acknowledged write sent again with its idempotency key
	Read   // a point read of the offered load
	Probe  // a point read that the checker issued for itself
	Hit    // one row of a search result
	Search // a search request; it has no key
)

// IsWrite reports whether the operation can change a row.
func (k Kind) IsWrite() bool { return k >= Insert && k <= Delete }

func (k Kind) isObservation() bool { return k >= Read && k <= Hit }

func (k Kind) String() string {
	return [...]string{"none", "insert", "put", "patch", "delete", "resend", "read", "probe", "hit", "search"}[k]
}

// Outcome is what the client learned from the response.
type Outcome uint8

// Unknown is the zero Outcome, so an operation that never returned has it.
const (
	Unknown Outcome = iota
	OK
	NotFound
	PreconditionFailed
	NotReady
	NotApplied
)

func (o Outcome) String() string {
	return [...]string{"unknown", "ok", "not found", "precondition failed", "not ready", "not applied"}[o]
}

// Copy names the copy of the table that an operation addressed.
type Copy uint8

// Owner is whichever side accepts the key's writes; the others are the sinks.
const (
	Owner Copy = iota
	Total
	Shards
	SearchIndex
)

// Sinks lists every Copy except Owner.
var Sinks = [...]Copy{Total, Shards, SearchIndex}

func (c Copy) String() string { return [...]string{"owner", "total", "shards", "search"}[c] }

// never is the return time of an operation that may still take effect.
const never = time.Duration(math.MaxInt64)

// Operation is one request and its response. It holds no pointers, so the
// garbage collector does not scan a Log. Times are offsets on one monotonic clock, up to Table.ClockError.
type Operation struct {
	Scheduled time.Duration // when the open-loop schedule required it to be sent
	Called    time.Duration
	Returned  time.Duration
	Version   Version // of the acknowledged write or the observed row
	Condition Version // the compare-and-set operand, or zero
	// Value is the observed row. A write carries its own id in Value.Last, and
	// a Resend carries the id of the write that it repeats.
	Value   Value
	Key     uint32
	Client  uint16
	Kind    Kind
	Outcome Outcome
	Copy    Copy
}

// isAmbiguous reports whether o is a write that may have taken effect, at an unknown version.
func (o *Operation) isAmbiguous() bool {
	return o.Kind.IsWrite() && o.Outcome == Unknown && o.Version == 0
}

func (o *Operation) showsRow() bool { return o.Kind.isObservation() && o.Outcome == OK }

func (o *Operation) String() string {
	text := fmt.Sprintf("%s[client %d, %s, %.6fs..%.6fs, %s", o.Kind, o.Client, o.Copy, o.Called.Seconds(), o.Returned.Seconds(), o.Outcome)
	if o.Value.Last != 0 || o.Outcome == OK {
		text += fmt.Sprintf(", write %d", o.Value.Last)
	}
	if o.Kind.isObservation() && o.Value.Base != o.Value.Last {
		text += fmt.Sprintf(" over %d", o.Value.Base)
	}
	if o.Version != 0 {
		text += ", version " + o.Version.String()
	}
	if o.Condition != 0 {
		text += ", if " + o.Condition.String()
	}
	return text + "]"
}
