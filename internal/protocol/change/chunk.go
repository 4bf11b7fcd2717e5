package change

// Row is a row or its tombstone.
type Row struct {
	Shard      int
	Key, Value []byte
	Version    Version
	Deleted    bool
	// OmittedColumns, in an application's write, are the indexes of the columns that it did not set.
	// They are sent only to a store that has defaults of its own.
	OmittedColumns []int
}

// RowPage is a list of rows in one message.
type RowPage struct{ Rows []Row }

// Snapshot says which of a shard's changes a read saw: all through Low, and none above High.
// The two are equal for a store whose log and reads are in step.
type Snapshot struct {
	Shard     int
	Low, High Version
}

// Scan asks for the live rows of some shards in a range, from one snapshot.
type Scan struct {
	Range KeyRange
	// Shards is sorted. Empty means all of the store's shards.
	Shards []int
	// MaxBytes, unless 0, ends the scan early once it has returned that many bytes.
	MaxBytes int
	// Columns has the indexes of the columns that an export shows. A store that lacks one returns NotReady.
	// It is empty before cluster version 3.
	Columns []int
}

// ScanResult describes a finished Scan.
type ScanResult struct {
	// Range is what was scanned. It ends before Scan.Range if MaxBytes was reached.
	Range     KeyRange
	Snapshots []Snapshot
	// HistoryID changes when the store may have lost commits. It is 0 for a Scan without Columns,
	// whose caller may be too old to decode it.
	HistoryID uint64
}

// Chunk describes copied rows: all the live rows in Range of the shards in Snapshots.
type Chunk struct {
	Range     KeyRange
	Snapshots []Snapshot
	// Generation is the sender's Topology.Generation.
	Generation uint64
}

// Patch corrects individual rows to what the owner had at Snapshots. It repairs a gap (R8) or corruption.
type Patch struct {
	Snapshots []Snapshot
	// Rows has a tombstone with the version Snapshot.Low for each key that the owner lacks.
	Rows []Row
	// Completed is marked as copied for every stale shard in Snapshots. Their Low must then be
	// no higher than that of the comparison that found the differences.
	Completed []KeyRange
	// Revisions, with Completed, is the sink's State.SumRevisions for Snapshots from before that comparison.
	Revisions uint64
	// Generation is the sender's Topology.Generation.
	Generation uint64
}
