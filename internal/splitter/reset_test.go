package splitter

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/config"
	"github.com/tablesplit/tablesplit/internal/wait"
)

// slowSink is a sink whose Reset takes resetDuration.
type slowSink struct {
	change.Sink
	resetDuration time.Duration
}

func (s slowSink) Reset(ctx context.Context, _ *change.Reset) error {
	return wait.SleepOrFail(ctx, s.resetDuration)
}

func TestResetWaitsForEveryOpenSearchPartition(t *testing.T) {
	const partitionCount = 8
	for name, test := range map[string]struct {
		openSearch  *config.OpenSearch
		isProjected bool
		expected    error
	}{
		"OpenSearch":              {&config.OpenSearch{}, true, nil},
		"built-in index":          {nil, true, context.DeadlineExceeded},
		"shard beside OpenSearch": {&config.OpenSearch{}, false, context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			service := &Service{Options: Options{Cluster: &config.Config{SearchPartitions: partitionCount, OpenSearch: test.openSearch}}}
			var targets []change.Target
			for index := range partitionCount {
				sink := slowSink{resetDuration: time.Duration(index+1) * 3 * time.Second}
				targets = append(targets, change.Target{Name: name, Sink: sink, Log: change.NoLog, IsProjected: test.isProjected})
			}
			if err := service.resetTargets(t.Context(), targets); !errors.Is(err, test.expected) {
				t.Errorf("%s: got error %v, expected %v", name, err, test.expected)
			}
		})
	}
}
