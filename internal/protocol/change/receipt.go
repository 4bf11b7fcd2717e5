package change

import (
	"crypto/sha256"
	"math"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// ReceiptWindow is the least time for which a store remembers a request's result (R10).
const ReceiptWindow = 5 * time.Minute

// keyedSequence marks a Sequence that is the fingerprint of a request with an idempotency key.
const keyedSequence = 1 << 63

// RequestID makes a write idempotent. A session has one write in flight at a time and numbers its
// writes from 1, so a store keeps one Receipt per session and shard.
type RequestID struct {
	Session  [16]byte
	Sequence uint64
}

// IsZero reports whether there is no request id.
func (id RequestID) IsZero() bool { return id.Sequence == 0 }

// IsKeyed reports whether the id comes from NewKeyedRequestID.
func (id RequestID) IsKeyed() bool { return id.Sequence&keyedSequence != 0 }

// NewKeyedRequestID returns the id of a write with an application's idempotency key.
// The key is scoped to the row, and the id differs in Sequence if the rest of the request differs.
func NewKeyedRequestID(idempotencyKey string, write Write) RequestID {
	var scope wire.Writer
	scope.String(idempotencyKey)
	scope.Bytes(write.Key)
	session := sha256.Sum256(scope.Buffer)
	// A client of the first release does not know the omitted columns, and must compute the same id.
	write.Request, write.OmittedColumns = RequestID{}, nil
	return RequestID{Session: [16]byte(session[:16]), Sequence: xxh3.Hash(wire.Marshal(&write)) | keyedSequence}
}

// unusedVersion is a version that no row has.
var unusedVersion = Version{Epoch: math.MaxUint32, Position: 1}

// NewCancellation returns a write that changes nothing, with the id of an abandoned request to the shard of key.
// A store applies whichever of the two arrives first, and answers the other from its receipt.
// For a write with an idempotency key, request is its Attempt.
func NewCancellation(request RequestID, key []byte) *Write {
	return &Write{Request: request, Operation: OperationDelete, Key: key, IfVersion: unusedVersion}
}

// IsCancellation reports whether w is a result of NewCancellation.
func (w *Write) IsCancellation() bool { return w.IfVersion == unusedVersion }

// Receipt is the result of a session's latest write to a shard. Receipts travel in the stream, so they survive a handoff.
type Receipt struct {
	Shard   int
	Request RequestID
	Result  WriteResult
}

// CheckRetry compares a request with the stored receipt of its session. It returns true if the request
// is a retry, to be answered with Result; an error if it must not be applied; and neither if it is new.
func (r *Receipt) CheckRetry(request RequestID) (bool, error) {
	switch {
	case request.Sequence == r.Request.Sequence:
		return true, nil
	case request.IsKeyed():
		return false, failure.New(failure.Invalid, "the idempotency key was already used for a different request to this row")
	case request.Sequence < r.Request.Sequence:
		return false, failure.New(failure.OutcomeUnknown, "request %d"+supersededText+"%d", request.Sequence, r.Request.Sequence)
	default:
		return false, nil
	}
}

// CheckAttempt compares a Write.Attempt with the stored receipt of its session. It returns an error if the client has
// cancelled the attempt, or has sent a later request in that session.
func (r *Receipt) CheckAttempt(attempt RequestID) error {
	if attempt.Sequence > r.Request.Sequence {
		return nil
	}
	return failure.New(failure.Superseded, "attempt %d"+supersededText+"%d", attempt.Sequence, r.Request.Sequence)
}

// supersededText is all that identifies that error of CheckRetry, in every release.
const supersededText = " of the session was superseded by request "

// IsRequestSuperseded reports whether err is the answer of CheckRetry to a request that can no longer be applied.
func IsRequestSuperseded(err error) bool {
	return failure.Is(err, failure.OutcomeUnknown) && strings.Contains(err.Error(), supersededText)
}

// Supersedes reports whether r replaces the stored receipt of the same session and shard.
func (r *Receipt) Supersedes(stored *Receipt) bool {
	return stored.Result.Version.Less(r.Result.Version)
}

// ReceiptPage is part of the receipts that an owner held at Snapshots.
type ReceiptPage struct {
	Snapshots []Snapshot
	Receipts  []Receipt
	// IsLast completes the copy of the receipts for the shards in Snapshots.
	IsLast bool
	// Revisions, with IsLast, is the store's State.SumRevisions for Snapshots from before the first page.
	Revisions uint64
	// Generation is the sender's Topology.Generation.
	Generation uint64
}

func (s *State) voidReceipts(shard *ShardState) {
	if shard.NeedsReceipts {
		s.voidedReceipts = append(s.voidedReceipts, shard.Shard)
	}
}

// TakeVoidedReceipts returns the shards that got a gap since the last call. The store must delete their receipts in the
// same commit, before it stores any other. The owner may have lost the writes that they describe, and a retry of
// such a write must be applied again instead of being answered as saved. The copy then brings the owner's receipts.
func (s *State) TakeVoidedReceipts() (shards []int) {
	shards, s.voidedReceipts = s.voidedReceipts, nil
	return shards
}
