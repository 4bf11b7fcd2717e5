package replication

import (
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
)

func TestBusyNodesStartRoundsAtTheSameInstants(t *testing.T) {
	const arrivalPhase, leadTime = 700 * time.Microsecond, time.Millisecond
	for name, test := range map[string]struct {
		groupCount, requestsPerSecond int
		expectedDelay                 time.Duration
	}{
		"idle":                     {1, 0, 0},
		"below alignedRate":        {8, alignedRate - 100, 0},
		"busy with one group":      {1, alignedRate, singleGroupPeriod - arrivalPhase},
		"busy with several groups": {8, 10 * alignedRate, multiGroupPeriod - arrivalPhase},
	} {
		bubble.Test(t, func(t *testing.T) {
			const commonPeriod = 15 * time.Millisecond
			time.Sleep(commonPeriod - time.Duration(time.Now().UnixNano())%commonPeriod + arrivalPhase)
			l := &loop{}
			r, p, start := &replica{loop: l}, &l.pacer, time.Now()
			p.timer, p.waiting = time.NewTimer(time.Hour), []*replica{r}
			p.requestCount = test.requestsPerSecond / int(time.Second/tickInterval)
			p.updateInterval(test.groupCount)
			if delay, isAligned := p.getDelayBeforeRound(leadTime); delay != max(test.expectedDelay-leadTime, 0) {
				t.Errorf("%s: the delay before the round is %v with isAligned=%t", name, delay, isAligned)
			}
			for l.startRound(); !r.mayPropose; l.startRound() {
				<-p.timer.C
				l.handleRoundTimer()
			}
			if delay := time.Since(start); delay != test.expectedDelay {
				t.Errorf("%s: the round started after %v, expected %v", name, delay, test.expectedDelay)
			}
		})
	}
}
