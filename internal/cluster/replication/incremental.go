package replication

import (
	"context"
	"iter"
	"time"
)

// IncrementalStateMachine is a StateMachine that is restored in rounds, each from a newer state of a donor.
// No round needs the log to outlast it, and a restart of either side repeats only the current round.
type IncrementalStateMachine interface {
	StateMachine
	// OpenExport captures the state as of the last Apply. It must be cheap.
	OpenExport() (Export, error)
	// RunRestoreRound brings the state closer to the donor's, durably. Afterwards either IsPartial holds, or the state
	// is the donor's. The round is repeated after an error, so the state machine itself reports a failure of its disk.
	RunRestoreRound(ctx context.Context, donor Donor) error
	// IsPartial reports whether a restore has begun and not finished, in this process or an earlier one. It must not
	// block. Only RunRestoreRound changes a partial state, whose DurableIndex is where the summaries must start.
	IsPartial() bool
}

// Export is an immutable view of a donor's state machine. Serve runs concurrently with itself and with Apply.
type Export interface {
	Index() uint64
	// Serve answers a Donor.Fetch. send does not retain its argument, and is not safe for concurrent use.
	Serve(ctx context.Context, request []byte, send func([]byte) error) error
	Close() error
}

// Summarizer is an IncrementalStateMachine that can name the parts of its state that commands may change.
// A replica keeps the summary of the entries that it compacts while another member lacks them.
type Summarizer interface {
	// SummarizeCommands depends only on commands, which have no AttachmentPath. It runs concurrently with any method.
	SummarizeCommands(commands iter.Seq[Command]) []byte
}

// Donor is the replica from which one round of a restore reads. Its methods are safe for concurrent use.
type Donor interface {
	NodeName() string
	// Index is that of the donor's Export.
	Index() uint64
	// RoundDuration is about how long a state machine should spend on each kind of work in this round.
	RoundDuration() time.Duration
	// Fetch passes request to Export.Serve, and each item that it sends to receive. An item is valid during the call.
	Fetch(ctx context.Context, request []byte, receive func([]byte) error) error
	// ReadSummary returns a summary that covers at least the entries in (after, through],
	// where after < through <= Index.
	// The error is Truncated if no reachable replica has one.
	ReadSummary(ctx context.Context, after uint64) (summary []byte, through uint64, err error)
}
