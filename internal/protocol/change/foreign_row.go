package change

// ForeignRowError is in the chain of a comparison's error if a shard's table has a row of another shard.
// The table is readable, so no repair may discard it unsaved.
type ForeignRowError struct {
	Key []byte
	// Shard is the shard of Key, and Log that of the table which has the row.
	Shard int
	Log   LogID
}

func (*ForeignRowError) Error() string { return "a row is in the wrong shard" }
