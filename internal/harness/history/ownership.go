package history

import (
	"maps"
	"slices"
	"time"
)

// Handoff is one cutover or rollback command as the operator saw it.
type Handoff struct {
	Shards   []int
	To       Copy // Shards or Total
	Called   time.Duration
	Returned time.Duration // when the command reported success
}

// GetWriteSide returns the side that answered a write, or Owner if the response does not tell.
// The total table owns odd epochs and the shard owns even ones.
func (o *Operation) GetWriteSide() Copy {
	switch {
	case o.Outcome == Unknown || o.Outcome == NotApplied:
		return Owner
	case o.Copy != Owner || o.Outcome != OK:
		return o.Copy
	case o.Version.Epoch()%2 == 1:
		return Total
	default:
		return Shards
	}
}

// epochSpan holds the acknowledged writes that bound one epoch of one shard.
type epochSpan struct{ firstReturned, lastCalled *Operation }

// checkOwnership checks that each shard had one write side at a time, and that
// it was the side the operator had chosen. It returns the number of answered
// resends that were sent after the shard had left the epoch of the first attempt.
func checkOwnership(log *Log, table Table, handoffs []Handoff, anomalies *Anomalies) (resendAcrossHandoffCount int64) {
	handoffsByShard := map[int][]Handoff{}
	for _, handoff := range handoffs {
		handoff.Called -= table.ClockError
		handoff.Returned = min(handoff.Returned, never-table.ClockError) + table.ClockError
		if slices.ContainsFunc(table.Losses, func(loss Loss) bool { return loss.mayUndo(handoff) }) {
			handoff.To = Owner
		}
		for _, shard := range handoff.Shards {
			handoffsByShard[shard] = append(handoffsByShard[shard], handoff)
		}
	}
	spans := map[int]map[uint32]*epochSpan{}
	var resends []*Operation
	for _, write := range log.All() {
		// A proxy's reply has neither a side nor an epoch.
		hasSide := write.GetWriteSide() != Owner && (write.Copy != Owner || !table.HasOpaqueVersions)
		if write.Kind.IsWrite() && hasSide {
			shard := table.ComputeShard(write.Key)
			expected := findSettledSide(handoffsByShard[shard], write)
			if expected != Owner && expected != write.GetWriteSide() {
				anomalies.Add(TwoWriteSides, "key %s in shard %d: %v was answered while the write side was %v",
					table.FormatKey(write.Key), shard, write, expected)
			}
		}
		if write.Outcome != OK || (!write.Kind.IsWrite() && write.Kind != Resend) {
			continue
		}
		if write.Kind == Resend {
			resends = append(resends, write)
			continue
		}
		shard, epoch := table.ComputeShard(write.Key), write.Version.Epoch()
		if spans[shard] == nil {
			spans[shard] = map[uint32]*epochSpan{}
		}
		span := spans[shard][epoch]
		if span == nil {
			span = &epochSpan{write, write}
			spans[shard][epoch] = span
		}
		if write.Returned < span.firstReturned.Returned {
			span.firstReturned = write
		}
		if write.Called > span.lastCalled.Called {
			span.lastCalled = write
		}
	}
	for shard, spansByEpoch := range spans {
		checkEpochOrder(shard, spansByEpoch, table.ClockError, anomalies)
	}
	for _, resend := range resends {
		for epoch, span := range spans[table.ComputeShard(resend.Key)] {
			if epoch > resend.Version.Epoch() && span.firstReturned.Returned < resend.Called {
				resendAcrossHandoffCount++
				break
			}
		}
	}
	return resendAcrossHandoffCount
}

// findSettledSide returns the write side during write, or Owner if write overlaps one
// of handoffs, which are in time order.
func findSettledSide(handoffs []Handoff, write *Operation) Copy {
	next, _ := slices.BinarySearchFunc(handoffs, write.Called, func(handoff Handoff, called time.Duration) int {
		if handoff.Returned < called {
			return -1
		}
		return 1
	})
	if next < len(handoffs) && handoffs[next].Called <= write.Returned {
		return Owner
	}
	if next == 0 {
		return Total
	}
	return handoffs[next-1].To
}

func checkEpochOrder(shard int, spans map[uint32]*epochSpan, clockError time.Duration, anomalies *Anomalies) {
	var lastCalled *Operation // over all lower epochs
	for _, epoch := range slices.Sorted(maps.Keys(spans)) {
		span := spans[epoch]
		if lastCalled != nil && lastCalled.Called > span.firstReturned.Returned+clockError {
			anomalies.Add(TwoWriteSides, "shard %d: %v was sent after %v had been acknowledged in a later epoch", shard, lastCalled, span.firstReturned)
		}
		if lastCalled == nil || span.lastCalled.Called > lastCalled.Called {
			lastCalled = span.lastCalled
		}
	}
}
