package cli

import (
	"context"
	"errors"
	"time"

	"github.com/tablesplit/tablesplit/internal/server/admin"
)

// sinkOutageDuration is the time without progress after which a sink no longer delays an import.
const sinkOutageDuration = 10 * time.Second

// sinkProgress has the last advance of each sink, by name.
type sinkProgress map[string]sinkAdvance

// sinkAdvance says that at observedAt, the sink had the changes from before appliedUntil.
type sinkAdvance struct{ appliedUntil, observedAt time.Time }

// findPacingLag returns the highest lag that a slower import would lower. An outage must not stop the import, but a
// sink that catches up after one must be able to.
func (p sinkProgress) findPacingLag(sinks []admin.SinkStatus, now time.Time) (highest time.Duration) {
	// A smaller advance can be the varying latency of the status request.
	const minAdvance = 2 * time.Second
	for _, sink := range sinks {
		lag := time.Duration(sink.LagSeconds * float64(time.Second))
		appliedUntil := now.Add(-lag)
		if last, isKnown := p[sink.Name]; !isKnown {
			p[sink.Name] = sinkAdvance{appliedUntil, appliedUntil}
		} else if appliedUntil.Sub(last.appliedUntil) >= minAdvance {
			p[sink.Name] = sinkAdvance{appliedUntil, now}
		}
		if !sink.IsPaused && sink.Error == "" && now.Sub(p[sink.Name].observedAt) < sinkOutageDuration {
			highest = max(highest, lag)
		}
	}
	return highest
}

var errSlowStatus = errors.New("the status waits for a node that does not answer")

// fetchPacingLag is transfer.ImportOptions.GetLag. While a silent node delays the status and the other sinks keep up,
// it returns an error, so that this delay does not set the import's rate.
func (p sinkProgress) fetchPacingLag(
	ctx context.Context, getStatus func(context.Context) (admin.Status, error),
) (time.Duration, error) {
	const slowStatusDuration = time.Second
	start := time.Now()
	status, err := getStatus(ctx)
	if err != nil {
		return 0, err
	}
	lag, elapsed := p.findPacingLag(status.Sinks, time.Now()), time.Since(start)
	if len(status.Problems) > 0 && elapsed >= slowStatusDuration && lag < elapsed {
		return lag, errSlowStatus
	}
	return lag, nil
}
