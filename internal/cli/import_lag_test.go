package cli

import (
	"context"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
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

func TestSlowStatusSuspendsPacingOnlyWithAProblem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, problems := range [][]string{nil, {"shard/0 does not answer"}} {
			_, err := sinkProgress{}.fetchPacingLag(t.Context(), func(context.Context) (admin.Status, error) {
				time.Sleep(3 * time.Second)
				return admin.Status{Problems: problems}, nil
			})
			if (err != nil) != (problems != nil) {
				t.Errorf("a slow status with the problems %q gives error %v", problems, err)
			}
		}
	})
}
