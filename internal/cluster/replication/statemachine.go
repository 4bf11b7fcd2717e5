package replication

import "io"

// Command is one committed proposal.
type Command struct {
	// Index is that of the command's entry.
	Index uint64
	// Data is immutable and may be retained.
	Data []byte
	// AttachmentPath names a synced file in Options.FS, or is empty. The file is
	// deleted with its log entry, so a state machine that keeps it hard-links it.
	AttachmentPath string
	// Result and Err are set by Apply and returned to the proposer.
	Result []byte
	Err    error
}

// StateMachine is the replicated state of one group. A replica that lacks part of the log needs a
// SnapshotStateMachine or an IncrementalStateMachine. Apply, Close and Destroy are called by one goroutine at a time.
// DurableIndex and RequestFlush are called concurrently with them, on the Raft
// loop, and must not block.
type StateMachine interface {
	// AppliedIndex is read once, at open. Replay starts after it.
	AppliedIndex() uint64
	// Apply executes the commands of whole entries up to lastIndex, in order.
	// commands may be empty, and the slice is reused after Apply returns. An
	// error stops the host. Only the encoded size of a call is bounded, so a
	// state machine whose commands expand must divide it between entries.
	Apply(commands []Command, lastIndex uint64) error
	// DurableIndex is the highest lastIndex that survives a power loss. The log
	// is compacted only up to it.
	DurableIndex() uint64
	// RequestFlush asks to raise DurableIndex to the applied index, also when
	// only empty command lists were applied since the last flush.
	RequestFlush()
	// Close releases the state machine.
	Close() error
	// Destroy is called instead of Close and also deletes the stored state. The
	// same group may be opened again afterwards.
	Destroy() error
}

// SnapshotStateMachine is a StateMachine that is small enough to be sent whole. Its methods are called like Apply.
type SnapshotStateMachine interface {
	StateMachine
	// OpenSnapshot captures the state as of the last Apply. It must be cheap.
	OpenSnapshot() (Snapshot, error)
	// Restore replaces the state with the output of Snapshot.WriteTo. It is
	// atomic across a crash and durable on return. If reader fails, Restore
	// returns an error and leaves the previous state usable.
	Restore(reader io.Reader, index uint64) error
}

// SizedStateMachine is a StateMachine whose replicas are placed by size.
type SizedStateMachine interface {
	StateMachine
	// EstimateStoredBytes is called like DurableIndex.
	EstimateStoredBytes() int64
}

// Snapshot is an immutable view of a state machine. WriteTo runs concurrently
// with later Apply calls.
type Snapshot interface {
	Index() uint64
	WriteTo(writer io.Writer) (int64, error)
	Close() error
}
