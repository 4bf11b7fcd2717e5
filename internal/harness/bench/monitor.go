package bench

import (
	"context"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	stagePreload = "preload"

	monitorInterval = 500 * time.Millisecond
	statusTimeout   = 3 * time.Second
	// refreshTimeout bounds the delay of a fault whose target is looked up while the cluster is impaired.
	refreshTimeout = 500 * time.Millisecond
)

// monitor samples the cluster's status and its processes throughout a run.
type monitor struct {
	run *run

	mutex    sync.Mutex
	progress Progress
	totals   statusTotals
	usage    map[int]processUsage // by process id, so that killed processes still count
}

// statusTotals accumulates the figures that only the cluster itself can report.
type statusTotals struct {
	recopiedRowCount int64
	// lastCopy is the most recent progress that a coordinator reported.
	lastCopy          admin.CopyStatus
	echoedChangeCount uint64
	rejoinCount       int
	maxSourceLogBytes int64
	maxSpoolBytes     int64
}

func newMonitor(r *run) *monitor { return &monitor{run: r, usage: map[int]processUsage{}} }

// start samples until stop is called. It aborts the run if a node exits by itself or a client machine is lost.
func (m *monitor) start(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var loops sync.WaitGroup
	loops.Go(func() {
		for wait.SleepOrFail(ctx, monitorInterval) == nil {
			_, _ = m.fetchStatus(ctx, statusTimeout)
		}
	})
	loops.Go(func() {
		for wait.SleepOrFail(ctx, monitorInterval) == nil {
			m.sampleProcesses()
			if m.run.directory != "" {
				if err := m.run.nemesis.CheckNodes(); err != nil {
					m.run.abort(err)
				}
			}
			if m.run.OnProgress != nil {
				m.run.OnProgress(m.getProgress())
			}
		}
	})
	for _, machine := range m.run.machines {
		loops.Go(func() {
			for wait.SleepOrFail(ctx, monitorInterval) == nil {
				if err := machine.refreshProgress(ctx); err != nil && ctx.Err() == nil {
					m.run.abort(err)
				}
			}
		})
	}
	return func() {
		cancel()
		loops.Wait()
	}
}

func (m *monitor) setStage(stage string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.progress.Stage, m.progress.Fraction = stage, -1
}

func (m *monitor) setFraction(fraction float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.progress.Fraction = fraction
}

func (m *monitor) getProgress() Progress {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	progress := m.progress
	counts := m.run.sumProgress()
	progress.AcknowledgedCount = counts.AcknowledgedCount
	if progress.Stage == stagePreload {
		progress.Fraction = float64(counts.PreloadedCount) / float64(max(1, m.run.Spec.Rows))
	}
	if progress.Fraction < 0 && progress.Status.Phase == admin.PhaseCopying {
		progress.Fraction = progress.Status.Copy.Fraction
	}
	return progress
}

func (m *monitor) getTotals() statusTotals {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.totals
}

// refreshStatus returns a new status if one arrives quickly, and otherwise the last one.
func (m *monitor) refreshStatus(ctx context.Context) admin.Status {
	_, _ = m.fetchStatus(ctx, refreshTimeout)
	return m.getProgress().Status
}

func (m *monitor) fetchStatus(ctx context.Context, timeout time.Duration) (admin.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	status, err := m.run.admin.GetStatus(ctx)
	if err != nil {
		return status, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if status.Time.Before(m.progress.Status.Time) {
		return status, nil
	}
	m.progress.Status = status
	m.totals.addStatus(&status)
	return status, nil
}

func (t *statusTotals) addStatus(status *admin.Status) {
	// The copy's counters restart from 0 with each coordinator, and are absent while it does not answer.
	if current := status.Copy; current.CopiedRowCount+current.RecopiedRowCount > 0 {
		t.recopiedRowCount += current.RecopiedRowCount
		if current.Node == t.lastCopy.Node && current.RecopiedRowCount >= t.lastCopy.RecopiedRowCount {
			t.recopiedRowCount -= t.lastCopy.RecopiedRowCount
		}
		t.lastCopy = current
	}
	t.echoedChangeCount = max(t.echoedChangeCount, status.EchoedChangeCount)
	rejoinCount := 0
	for _, sink := range status.Sinks {
		rejoinCount += sink.RejoinCount
		if sink.Name == "total" {
			t.maxSourceLogBytes = max(t.maxSourceLogBytes, sink.Statistics.LogBytes)
		}
	}
	t.rejoinCount = max(t.rejoinCount, rejoinCount)
	for _, log := range status.Logs {
		t.maxSpoolBytes = max(t.maxSpoolBytes, log.SpoolBytes)
	}
}
