package capture

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const maxWALSampleCount = 4096

// walSample is the end of the WAL, and when it was read.
type walSample struct {
	lsn  pglogrepl.LSN
	time time.Time
}

// walBacklog measures how far a tail is behind the WAL. A change has no position until it is decoded, so the stream's
// reader cannot know of it. It is safe for concurrent use.
type walBacklog struct {
	mutex sync.Mutex
	// samples are above passed, and in order.
	samples []walSample
	passed  pglogrepl.LSN
	// pollStart is the start of the first poll since the last one that the server answered, or zero.
	pollStart time.Time
	// hasCaughtUp is false until a tail has delivered everything that the WAL had at some time.
	hasCaughtUp bool
}

// GetTailLag implements change.DecodedLog.
func (l *LogTailer) GetTailLag() time.Duration { return l.backlog.getLag() }

// getLag returns 0 below heartbeatInterval, which is the resolution of the samples.
func (b *walBacklog) getLag() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.hasCaughtUp {
		return math.MaxInt64
	}
	since := b.pollStart
	if len(b.samples) > 0 {
		since = b.samples[0].time
	}
	if since.IsZero() || time.Since(since) < heartbeatInterval {
		return 0
	}
	return time.Since(since)
}

func (b *walBacklog) beginPoll() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.pollStart.IsZero() {
		b.pollStart = time.Now()
	}
}

// addSample ends a poll.
func (b *walBacklog) addSample(lsn pglogrepl.LSN) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.samples) == maxWALSampleCount {
		b.samples[maxWALSampleCount-1].lsn = lsn
	} else if lsn > b.passed {
		b.samples = append(b.samples, walSample{lsn, b.pollStart})
	} else {
		b.hasCaughtUp = true
	}
	b.pollStart = time.Time{}
}

// advanceTo takes an LSN through which every commit has been delivered.
func (b *walBacklog) advanceTo(lsn pglogrepl.LSN) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.passed = lsn
	b.hasCaughtUp = b.hasCaughtUp || len(b.samples) > 0 && b.samples[0].lsn <= lsn
	b.samples = slices.DeleteFunc(b.samples, func(sample walSample) bool { return sample.lsn <= lsn })
}

// clearSamples records that the log has nothing to deliver.
func (b *walBacklog) clearSamples() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.samples, b.passed, b.pollStart, b.hasCaughtUp = nil, 0, time.Time{}, true
}

// endSession keeps the time of the oldest sample for the next session, whose server may have other LSNs.
// The lag grows until that session has caught up.
func (b *walBacklog) endSession() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.samples) > 0 {
		b.pollStart = b.samples[0].time
	} else if b.pollStart.IsZero() {
		b.pollStart = time.Now()
	}
	b.samples, b.passed = nil, 0
}

// pollServer samples the end of the WAL until ctx ends, or until the server has another numbering than session.
func (l *LogTailer) pollServer(ctx context.Context, session *tailSession) error {
	for {
		l.backlog.beginPoll()
		if user, err := session.observeLog(ctx); err == nil && user.numberingID != session.progress.numberingID {
			return newRenumberedError(session.progress.head)
		} else if err == nil {
			l.backlog.addSample(user.flushLSN)
		}
		if err := wait.SleepOrFail(ctx, heartbeatInterval); err != nil {
			return err
		}
	}
}
