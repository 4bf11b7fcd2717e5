package controller

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
)

// lagResolution is the least lag, and the least change of one, that the controller records.
const lagResolution = time.Second

// LagStarts has, for each sink that lags, the time of the oldest change that it may lack. Logs carry no times and a
// reader knows only when it learned of a change, so the controller keeps them: a lag outlives any reader, and grows
// while there is none. The times are for display, and order nothing. The map is immutable.
type LagStarts map[string]time.Time

// ComputeLags returns the lags at the given time.
func (l LagStarts) ComputeLags(now time.Time) routing.Lags {
	lags := routing.Lags{}
	for sink, start := range l {
		lags[sink] = max(lagResolution, now.Sub(start))
	}
	return lags
}

// ComputeLags returns the present lags. Without the controller the node cannot learn that a stream has stopped,
// so every sink may lag by the time since their last contact.
func (c *Client) ComputeLags() routing.Lags {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	lags := c.state.LagStarts.ComputeLags(now)
	mayBeStarted := c.state.IsStarted || c.state.isAborting() || c.state.Revision == 0
	if elapsed := now.Sub(c.lastContactTime); mayBeStarted && elapsed > outageTimeout {
		lags[routing.AllSinks] = max(lags[routing.AllSinks], elapsed)
	}
	return lags
}

// SinkLag is a reader's measurement of one sink.
type SinkLag struct {
	Lag time.Duration `json:"lag"`
	// IsInherited means that the sink lacks changes from before the reader started, so Lag is a lower bound.
	IsInherited bool `json:"inherited,omitempty"`
}

// update returns the starts that follow from the splitters' reports of their readers.
func (l LagStarts) update(leases map[string]Lease, reports map[string]map[string]ReaderLoad, now time.Time) LagStarts {
	next := LagStarts{}
	lower := func(sink string, start time.Time) {
		if known, isKnown := next[sink]; !start.IsZero() && (!isKnown || start.Before(known)) {
			next[sink] = start
		}
	}
	for name, lease := range leases {
		load, isRunning := reports[lease.Node][name]
		if name != CoordinatorLease && (!isRunning || load.Term != lease.Term) {
			lower(routing.AllSinks, now)
			for sink, start := range l {
				lower(sink, start)
			}
		}
		for sink, measured := range load.Lags {
			if measured.Lag >= lagResolution {
				lower(sink, now.Add(-measured.Lag))
			}
			if measured.IsInherited {
				lower(sink, l[sink])
				lower(sink, l[routing.AllSinks])
			}
		}
	}
	return next
}

// isAborting reports whether an abort has ended the streams, and may not have emptied every sink yet.
func (s *State) isAborting() bool {
	return slices.ContainsFunc(s.Operations, func(operation lifecycle.Operation) bool {
		return operation.Kind == lifecycle.KindAbort && operation.IsDecided
	})
}

func (s *State) computeLagStarts(reports map[string]map[string]ReaderLoad, now time.Time) LagStarts {
	switch {
	case s.IsStarted:
		return s.LagStarts.update(s.Leases, reports, now)
	case s.isAborting():
		next := LagStarts{routing.AllSinks: now}
		maps.Copy(next, s.LagStarts)
		return next
	default:
		return LagStarts{}
	}
}

// recordLags commits the starts if one of them has moved, so a healthy cluster and a stopped stream write nothing.
func (s *Service) recordLags(ctx context.Context, state *State, reports map[string]map[string]ReaderLoad) error {
	next := state.computeLagStarts(reports, time.Now().UTC())
	isNear := func(a, b time.Time) bool { return a.Sub(b).Abs() < lagResolution }
	if maps.EqualFunc(next, state.LagStarts, isNear) {
		return nil
	}
	return s.Submit(ctx, Command{SetLagStarts: &next})
}
