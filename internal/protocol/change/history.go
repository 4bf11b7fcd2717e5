package change

import "slices"

// ComputeHistoryID returns the ScanResult.HistoryID of a scan that has read snapshots from s.
// salt is a number that changes whenever the store may have lost commits without a new Recovery.Revision.
func (s *State) ComputeHistoryID(scan *Scan, snapshots []Snapshot, salt uint64) uint64 {
	if len(scan.Columns) == 0 {
		return 0
	}
	return max(1, 1+s.SumRevisions(snapshots)+salt)
}

// Continues reports whether the store of r certainly has every commit that it had at any time since the scan earlier.
// A sink can lose the commits of its write side without a new HistoryID, but its positions then jump.
func (r *ScanResult) Continues(earlier *ScanResult) bool {
	return r.HistoryID == earlier.HistoryID && slices.EqualFunc(earlier.Snapshots, r.Snapshots, func(before, after Snapshot) bool {
		if after.High.Less(before.Low) {
			return false
		} else if after.High.Epoch != before.Low.Epoch {
			return r.HistoryID != 0 // Without it, a recovery looks like a handoff.
		}
		return after.High.Position-before.Low.Position < MinJump
	})
}
