package change

import "context"

// Reference tables (R24) are outside State. The total table always owns them, and a sink's copy is current through its
// cursor in the total log: a Join of that log replaces the copy, and the log's records for ReferenceShard update it.

// ReferenceRows is the result of ReadReferences.
type ReferenceRows struct {
	// Values has the value of each live row, by key.
	Values map[string][]byte
	// Position is in the total log. A sink that has passed it has every change that the read saw.
	Position uint64
}

// ReferenceReader is a store with the reference tables of a group.
type ReferenceReader interface {
	// ReadReferences returns the rows of keys, or all rows if there are no keys. It first waits until the store shows
	// the total log's changes through position.
	ReadReferences(ctx context.Context, keys [][]byte, position uint64) (ReferenceRows, error)
}

// ReferenceRepair replaces one row of a reference table. A nil value stands for no row.
type ReferenceRepair struct{ Key, Stored, Expected []byte }

// ReferenceSink is a sink with a copy of the reference tables.
type ReferenceSink interface {
	ReferenceReader
	// WaitUntilCurrent returns once the copy has the total log's changes through position.
	WaitUntilCurrent(ctx context.Context, position uint64) error
	// RepairReferences commits those of repairs whose row still has the value Stored.
	RepairReferences(ctx context.Context, generation uint64, repairs []ReferenceRepair) error
}

// FindReferenceSink returns the copy of the reference tables that target has, or nil.
func (t *Topology) FindReferenceSink(target *Target) ReferenceSink {
	if sink, hasCopy := target.Sink.(ReferenceSink); hasCopy && t.ReferenceKey != nil {
		return sink
	}
	return nil
}

// HasReferences reports whether the job for keyRange includes the reference tables. One of any set of ranges that
// covers the keys does.
func (t *Topology) HasReferences(keyRange KeyRange) bool {
	return t.ReferenceKey != nil && keyRange.Contains(t.ReferenceKey)
}
