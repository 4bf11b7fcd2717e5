package bench

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/harness/workload"
)

// forEachMachine calls visit for the other client machines concurrently, and returns the first error.
func (r *run) forEachMachine(ctx context.Context, visit func(context.Context, *machineClient) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, machine := range r.machines {
		group.Go(func() error { return visit(ctx, machine) })
	}
	return group.Wait()
}

// joinMachines gives each of Options.ClientMachines its partition. This process has partition 0.
func (r *run) joinMachines(ctx context.Context) error {
	for index, address := range r.ClientMachines {
		partition := workload.Partition{Index: index + 1, Count: len(r.ClientMachines) + 1}
		machine, err := newMachineClient(r.config, address, partition)
		if err != nil {
			return err
		}
		r.machines = append(r.machines, machine)
	}
	// A failed join does not cancel the others, so that every machine that joins is closed again.
	return r.forEachMachine(ctx, func(_ context.Context, m *machineClient) error { return m.joinRun(ctx, r.Spec) })
}

func (r *run) closeMachines(ctx context.Context) {
	_ = r.forEachMachine(ctx, func(ctx context.Context, m *machineClient) error {
		m.close(ctx)
		return nil
	})
}

func (r *run) preloadPartitions(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.generator.Preload(ctx) })
	for _, machine := range r.machines {
		group.Go(func() error {
			_, err := methodPreload.call(ctx, machine, struct{}{})
			return err
		})
	}
	return group.Wait()
}

func (r *run) sumProgress() workload.Progress {
	sum := r.generator.GetProgress()
	for _, machine := range r.machines {
		if progress := machine.progress.Load(); progress != nil {
			sum.PreloadedCount += progress.PreloadedCount
			sum.AcknowledgedCount += progress.AcknowledgedCount
		}
	}
	return sum
}

func (r *run) startLoad(ctx context.Context) error {
	r.generator.Start(ctx)
	return r.forEachMachine(ctx, func(ctx context.Context, m *machineClient) error {
		if _, err := methodStart.call(ctx, m, struct{}{}); err != nil {
			return err
		}
		return m.measureClock(ctx, r.generator.Generator)
	})
}

func (r *run) setSinksOpen(ctx context.Context, isOpen bool) error {
	r.generator.SetSinksOpen(isOpen)
	return r.forEachMachine(ctx, func(ctx context.Context, m *machineClient) error {
		_, err := methodSinks.call(ctx, m, isOpen)
		return err
	})
}

// stopLoad stops every partition, and merges the others' histories into r.generator.
func (r *run) stopLoad(ctx context.Context) error {
	stopped := make(chan struct{})
	go func() {
		r.generator.Stop()
		close(stopped)
	}()
	r.report.ClientMachines = make([]MachineReport, len(r.machines))
	err := r.forEachMachine(ctx, func(ctx context.Context, m *machineClient) error {
		report := &r.report.ClientMachines[m.partition.Index-1]
		report.Address = m.address
		result, err := methodStop.call(ctx, m, struct{}{})
		if <-stopped; err == nil {
			err = m.measureClock(ctx, r.generator.Generator)
		}
		if err != nil {
			return err
		}
		report.OperationCount, report.ClockError = result.Summary.OperationCount, toMilliseconds(m.offset.getError())
		report.CPUSeconds = math.Round(result.CPUSeconds*100) / 100
		return m.mergeHistory(ctx, r.generator.Generator, result.Summary)
	})
	<-stopped
	return err
}

// getClockError bounds the error between the merged times of any two client machines.
func (r *run) getClockError() (bound time.Duration) {
	for _, machine := range r.machines {
		bound = max(bound, 2*machine.offset.getError())
	}
	return bound
}

// mergeAnomalies adds what the other machines found in single responses and exported rows.
func (r *run) mergeAnomalies(ctx context.Context) error {
	return r.forEachMachine(ctx, func(ctx context.Context, m *machineClient) error {
		return m.mergeAnomalies(ctx, r.generator.Anomalies)
	})
}
