package lifecycle

import (
	"context"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// slowSink is a sink whose Reset takes a minute, as when OpenSearch replaces one index after another.
type slowSink struct{ change.Sink }

func (s slowSink) Reset(ctx context.Context, reset *change.Reset) error {
	if err := wait.SleepOrFail(ctx, time.Minute); err != nil {
		return err
	}
	return s.Sink.Reset(ctx, reset)
}

func TestRebuildOutlastsASlowSink(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		topology, split := memorystore.NewCluster(1, 1, memorystore.Options{}).Topology, &Split{IsStarted: true}
		target := &topology.Targets[2]
		target.Sink = slowSink{target.Sink}
		if _, err := split.Begin(Operation{Kind: KindRebuild, Targets: []string{target.Name}}, 7); err != nil {
			t.Fatal(err)
		}
		submit := func(_ context.Context, report Report) error {
			_, err := split.Advance(&report)
			return err
		}
		(&Driver{Topology: topology, Submit: submit}).RunStep(ctx, *split.GetOperation())
		state, err := target.Sink.GetState(ctx)
		if err != nil || state.GetLifecycle().CommandGeneration != 7 || split.GetOperation() != nil {
			t.Fatalf("the sink has %+v and the controller %+v, error %v", state, split, err)
		}
	})
}

func TestDelayedRequestDoesNotAbortALaterSplit(t *testing.T) {
	split := &Split{}
	delayed := Operation{Kind: KindAbort, Generation: split.LastGeneration}
	_, err := split.Begin(Operation{Kind: KindStart}, 1)
	if err == nil {
		_, err = split.Advance(&Report{Generation: 1, Outcome: OutcomeCompleted})
	}
	if err != nil {
		t.Fatal(err)
	}
	if _, err := split.Begin(delayed, 1); !failure.Is(err, failure.Unavailable) || split.GetOperation() != nil {
		t.Fatalf("the delayed abort returned %v, and left %+v", err, split)
	}
}
