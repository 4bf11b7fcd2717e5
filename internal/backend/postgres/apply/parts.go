package apply

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// errLacksEpoch rolls back a transaction of which a part is in an epoch that has not begun in the sink.
var errLacksEpoch = errors.New("the sink lacks an epoch of the transaction")

// replayModes has, for each log, the writeMode that the replay of its last large transaction needs.
//
// A savepoint for each part would spare that replay. But from the 65th on, every snapshot of the user's server would
// have to look up subtransactions, and few transactions violate a constraint.
type replayModes struct {
	mutex sync.Mutex
	byLog map[change.LogID]replayMode
}

type replayMode struct {
	transaction uint64
	mode        writeMode
}

func (r *replayModes) getMode(log change.LogID, transaction uint64) writeMode {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if last := r.byLog[log]; last.transaction == transaction {
		return last.mode
	}
	return writeMode{}
}

func (r *replayModes) setMode(log change.LogID, transaction uint64, mode writeMode) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byLog == nil {
		r.byLog = map[change.LogID]replayMode{}
	}
	r.byLog[log] = replayMode{transaction, mode}
}

// ApplyParts implements change.AtomicSink. It writes each part as it arrives, in one open transaction.
func (k *Sink) ApplyParts(
	ctx context.Context, part *change.Batch, readNextPart func() error,
) (change.BatchResult, error) {
	if err := k.partPermits.Acquire(ctx, 1); err != nil {
		return change.BatchResult{}, fmt.Errorf("wait for the large transactions of other logs: %w", err)
	}
	defer k.partPermits.Release(1)
	start, transaction := part.After, part.Records[0].Transaction
	mode, shards := k.replays.getMode(part.Log, transaction), listLogShards(k.store, part.Log)
	for {
		var result change.BatchResult
		hasFirstPart := true
		err := k.attemptUpdate(ctx, k.store.States.Update, shards, mode, func(w *rowWriter) (err error) {
			result, err = k.applyEachPart(ctx, w, part, func() error {
				hasFirstPart = false
				return readNextPart()
			})
			return err
		})
		if errors.Is(err, errLacksEpoch) {
			return change.BatchResult{Cursor: start}, nil
		}
		if !mode.adaptTo(err) {
			return result, err
		}
		k.replays.setMode(part.Log, transaction, mode)
		if !hasFirstPart {
			return result, err
		}
	}
}

func (k *Sink) applyEachPart(
	ctx context.Context, w *rowWriter, part *change.Batch, readNextPart func() error,
) (result change.BatchResult, err error) {
	defer func() { err = cmp.Or(w.ReceiveResults(), err) }()
	for {
		result, err := k.applyBatch(ctx, w, part)
		switch {
		case err != nil:
			return result, err
		case result.Cursor < part.Through:
			return result, errLacksEpoch
		case !part.IsPartial:
			return result, nil
		}
		// The queued statements refer to the part's memory. The server also ends a transaction that sends none.
		// It runs them while the next part is read and encoded.
		w.Batch.Queue("SELECT")
		if err := w.SendBatch(ctx); err != nil {
			return result, err
		}
		if err := readNextPart(); err != nil {
			return result, err
		}
	}
}
