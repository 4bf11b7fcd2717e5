package stream

import (
	"strings"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestSilentLogLagsOnlyIfItOwnsAShard(t *testing.T) {
	const outage, maxHiddenLag = 10 * time.Second, 2*time.Second + time.Millisecond
	for log, isOwner := range map[change.LogID]bool{change.TotalLog: true, 0: false} {
		runWithFixture(t, memorystore.Options{}, func(f *fixture) {
			reader, _ := f.startReader(log, Options{})
			requireHealthy := func() {
				time.Sleep(time.Minute)
				if lag := getSinkStatus(reader, "search/0").Lag; lag != 0 || reader.GetStatus().LastError != "" {
					f.Fatalf("the idle log %s has the status %+v", log, reader.GetStatus())
				}
			}
			requireHealthy()
			f.probes[log.String()].isDown.Store(true)
			time.Sleep(maxHiddenLag)
			if lag := getSinkStatus(reader, "search/0").Lag; isOwner && lag < maxHiddenLag {
				f.Errorf("the lag of log %s is %s after an outage of %s", log, lag, maxHiddenLag)
			}
			time.Sleep(outage - maxHiddenLag)
			if lag := getSinkStatus(reader, "search/0").Lag; isOwner && lag < outage || !isOwner && lag != 0 {
				f.Errorf("the lag of log %s is %s after an outage of %s", log, lag, outage)
			}
			if message := reader.GetStatus().LastError; !strings.Contains(message, "has not answered") {
				f.Errorf("the error of log %s is %q", log, message)
			}
			f.probes[log.String()].isDown.Store(false)
			requireHealthy()
		})
	}
}
