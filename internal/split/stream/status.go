package stream

import (
	"cmp"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// Status is a snapshot of one Reader. Its counts start at 0 with each Reader.
type Status struct {
	Log  change.LogID `json:"log"`
	Term uint64       `json:"term"`
	// Head is the highest position that the reader knows of.
	Head        uint64 `json:"head"`
	MemoryBytes int64  `json:"memory_bytes"`
	SpoolBytes  int64  `json:"spool_bytes"`
	// TailedCount is the number of records read from the log.
	TailedCount uint64 `json:"tailed_count"`
	// LastError is the current failure of the log or the spool, if any.
	LastError string `json:"last_error,omitempty"`
	// IsSpoolError means that LastError is that of the spool, without which the streams continue.
	IsSpoolError bool         `json:"is_spool_error,omitempty"`
	Sinks        []SinkStatus `json:"sinks"`
}

// SinkStatus is one sink's progress in one log.
type SinkStatus struct {
	Name string `json:"name"`
	// IsConnected means that the sink has joined the log and Cursor is known.
	IsConnected bool   `json:"is_connected"`
	IsPaused    bool   `json:"is_paused"`
	Cursor      uint64 `json:"cursor"`
	// Lag is the time since the reader learned of the first position after Cursor, or 0 if there is none.
	// It is at least the age of the oldest change that the reader may not have read yet.
	Lag time.Duration `json:"lag"`
	// IsLagInherited means that the sink may lack changes from before the reader started, which are older than Lag.
	IsLagInherited bool `json:"is_lag_inherited,omitempty"`
	// LastError is the failure that the reader is retrying, if any.
	LastError string `json:"last_error,omitempty"`
	// RejoinCount counts joins after a truncation. Each needs a repair.
	RejoinCount uint64 `json:"rejoin_count"`
	// OverflowCount counts the times that the sink fell behind the spool and had to continue from the log.
	OverflowCount uint64 `json:"overflow_count"`
	// AppliedCount counts the records that the sink has passed, of which CoalescedCount were not sent.
	AppliedCount   uint64 `json:"applied_count"`
	CoalescedCount uint64 `json:"coalesced_count"`
}

// GetStatus may be called at any time, and performs no I/O.
func (r *Reader) GetStatus() Status {
	status := Status{Log: r.options.Log, Term: r.options.Term, SpoolBytes: r.spool.getUsedBytes(), Sinks: make([]SinkStatus, len(r.followers))}
	r.mutex.Lock()
	status.Head, status.MemoryBytes, status.TailedCount = r.head, r.memoryBytes, r.tailedCount
	now := time.Now()
	status.LastError = cmp.Or(r.lastError, r.describeSilence(now), r.spoolError)
	status.IsSpoolError = r.spoolError != "" && status.LastError == r.spoolError
	unreadAge, isUnreadInherited := r.measureUnreadAge(now)
	for i, f := range r.followers {
		status.Sinks[i] = SinkStatus{
			Name: f.target.Name, IsConnected: f.isConnected, Cursor: f.cursor, Lag: r.arrivals.computeLag(f.cursor, now), LastError: f.lastError,
			RejoinCount: f.rejoinCount, OverflowCount: f.overflowCount, AppliedCount: f.appliedCount, CoalescedCount: f.coalescedCount,
			IsLagInherited: !r.hasHead || f.cursor < r.initialHead || r.lastError != "" && r.head == r.initialHead,
		}
		if f.cursor < f.regression.through {
			status.Sinks[i].Lag = max(status.Sinks[i].Lag, now.Sub(f.regression.time))
		}
		status.Sinks[i].Lag = max(status.Sinks[i].Lag, unreadAge)
		status.Sinks[i].IsLagInherited = status.Sinks[i].IsLagInherited || isUnreadInherited
	}
	r.mutex.Unlock()
	for i, f := range r.followers {
		status.Sinks[i].IsPaused = f.isPaused()
	}
	return status
}

// GetLastChange returns the version of the last row change that the reader has delivered to the table with log, if any.
func (r *Reader) GetLastChange(log change.LogID) change.Version {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, f := range r.followers {
		if f.target.Log == log {
			return f.lastChange
		}
	}
	return change.Version{}
}
