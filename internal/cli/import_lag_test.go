package cli

import (
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/server/admin"
)

func TestImportWaitsOnlyForSinksThatAdvance(t *testing.T) {
	progress := sinkProgress{}
	for _, step := range []struct {
		second, lagSeconds, expectedSeconds float64
		isPaused                            bool
	}{
		{second: 0, lagSeconds: 1, expectedSeconds: 1},
		{second: 5, lagSeconds: 6, expectedSeconds: 6},
		{second: 30, lagSeconds: 31},
		{second: 35, lagSeconds: 25, expectedSeconds: 25},
		{second: 36, lagSeconds: 26, isPaused: true},
	} {
		sinks := []admin.SinkStatus{{Name: "total", LagSeconds: step.lagSeconds, IsPaused: step.isPaused}}
		if actual := progress.findPacingLag(sinks, time.Unix(int64(step.second), 0)); actual.Seconds() != step.expectedSeconds {
			t.Errorf("the pacing lag at %+v is %v", step, actual)
		}
	}
}
