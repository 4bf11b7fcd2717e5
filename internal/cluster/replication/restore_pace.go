package replication

import "time"

const (
	// A round that takes overheadFactor times its nominal duration is mostly overhead, such as flushes.
	overheadFactor = 4
	// maxRoundDuration bounds how long a round pins the donor's snapshot, and what a crash repeats.
	maxRoundDuration = 30 * time.Second
)

// restorePace keeps a restore from losing ground to the writes, which it must outrun to end. It lengthens rounds
// that do too little work for their overhead. Admission may slow a restore too, so a round that follows a growth of
// the backlog is overdue, and bypasses it.
type restorePace struct {
	roundDuration time.Duration
	backlogCount  uint64
	isOverdue     bool
}

// addRound takes the number of the donor's entries whose changes the round had no time to fetch.
func (p *restorePace) addRound(elapsed time.Duration, backlogCount uint64) {
	p.backlogCount, p.isOverdue = backlogCount, p.backlogCount > 0 && backlogCount >= p.backlogCount
	if p.isOverdue || elapsed > overheadFactor*p.roundDuration {
		p.roundDuration = min(2*p.roundDuration, maxRoundDuration)
	}
}
