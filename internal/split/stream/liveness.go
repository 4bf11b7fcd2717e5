package stream

import (
	"context"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	probeInterval = time.Second
	probeTimeout  = 5 * time.Second
	// silenceTimeout is how long a log may go without a page or an answered probe before that counts as lag.
	// It does not exceed the lag that a search reports as 0.
	silenceTimeout = probeInterval + time.Second
)

// logLiveness tells an idle log from one that cannot be read. Neither delivers a page, and a Tail may retry for ever
// without returning an error. A change.DecodedLog measures this itself. The reader's mutex guards the fields.
type logLiveness struct {
	startedAt time.Time
	// answeredAt is the time of the log's last page or answered probe.
	answeredAt time.Time
	// currentAt is the last time at which the log had no change above the reader's head.
	currentAt time.Time
}

func newLogLiveness(now time.Time) logLiveness {
	return logLiveness{startedAt: now, answeredAt: now, currentAt: now}
}

func (l *logLiveness) recordPage(now time.Time) { l.answeredAt, l.currentAt = now, now }

// startProbes keeps the liveness current until ctx ends. A probe of a dead log blocks, so ownership has its own loop.
func (r *Reader) startProbes(ctx context.Context) {
	if _, isDecoded := r.store.(change.DecodedLog); isDecoded {
		return
	}
	r.goroutines.Go(func() { r.repeatWhenOutdated(ctx, &r.liveness.answeredAt, probeInterval, r.probeLog) })
	r.goroutines.Go(func() {
		r.repeatWhenOutdated(ctx, &r.liveness.currentAt, probeInterval+time.Second/4, r.probeOwnership)
	})
}

// repeatWhenOutdated calls probe whenever lastTime, which the mutex guards, is older than maxAge.
func (r *Reader) repeatWhenOutdated(
	ctx context.Context, lastTime *time.Time, maxAge time.Duration, probe func(context.Context),
) {
	for delay := maxAge; wait.Sleep(ctx, delay); {
		r.mutex.Lock()
		delay = maxAge - time.Since(*lastTime)
		r.mutex.Unlock()
		if delay <= 0 {
			probe(ctx)
			delay = time.Second / 2
		}
	}
}

func (r *Reader) probeLog(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	state, err := change.PollState(ctx, r.store)
	if err != nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.liveness.answeredAt = time.Now()
	if state.Head <= r.head {
		r.liveness.currentAt = r.liveness.answeredAt
	}
}

func (r *Reader) probeOwnership(ctx context.Context) {
	if r.areShardsOwnedElsewhere(ctx) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.liveness.currentAt = time.Now()
	}
}

// areShardsOwnedElsewhere reports whether each shard's other table is its write side, so that the log gets no change.
func (r *Reader) areShardsOwnedElsewhere(ctx context.Context) bool {
	for _, f := range r.followers {
		if f.target.Log == change.NoLog {
			continue
		}
		state, err := r.options.StateCache.pollState(ctx, &f.target)
		if err != nil {
			return false
		}
		for _, number := range f.target.Shards {
			if shard := state.FindShard(number); shard == nil || !state.Owns(shard) {
				return false
			}
		}
	}
	return true
}

// measureUnreadAge returns the age of the oldest change that the log may have above the reader's head. If isInherited,
// that change may be older than the reader, whose own age is the result. The caller holds the mutex.
func (r *Reader) measureUnreadAge(now time.Time) (age time.Duration, isInherited bool) {
	if log, isDecoded := r.store.(change.DecodedLog); isDecoded {
		age = log.GetTailLag()
	} else if silence := now.Sub(r.liveness.currentAt); silence > silenceTimeout {
		age = silence
	}
	readerAge := now.Sub(r.liveness.startedAt)
	isInherited = age > 0 && age >= readerAge
	if r.lastError != "" {
		age = max(age, now.Sub(r.failedAt))
	}
	return min(age, readerAge), isInherited
}

// describeSilence returns an error message if the log has stopped answering. The caller holds the mutex.
func (r *Reader) describeSilence(now time.Time) string {
	silence := now.Sub(r.liveness.answeredAt)
	if _, isDecoded := r.store.(change.DecodedLog); isDecoded || silence <= silenceTimeout {
		return ""
	}
	return "the log has not answered for " + silence.Round(time.Second).String()
}
