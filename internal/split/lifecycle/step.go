package lifecycle

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// The timeout of an attempt doubles each time that it expires, so a store may be slow by any factor.
	initialAttemptTimeout = 5 * time.Second
	retryDelay            = 100 * time.Millisecond
	// reportInterval limits the Reports about a step that is blocked.
	reportInterval = time.Second
)

// step is one call of Driver.RunStep.
type step struct {
	*Driver
	operation Operation

	mutex sync.Mutex
	// errors has, by name, the last error of each target that is being retried.
	errors map[string]string
}

// attempt is one try of a step on one store. An error makes the step try again.
type attempt func(ctx context.Context, target change.Target) (Report, error)

func (s *step) submit(ctx context.Context, report Report) error {
	report.Generation, report.IsDecided = s.operation.Generation, s.operation.IsDecided
	return s.Submit(ctx, report)
}

// retryOnEach runs try on all targets at once, until each has a Report or ctx ends.
// It returns a Report that is not OutcomeCompleted, if there is one.
func (s *step) retryOnEach(ctx context.Context, targets []change.Target, try attempt) Report {
	reportContext, stopReports := context.WithCancel(ctx)
	var reporter, attempts sync.WaitGroup
	reporter.Go(func() { s.reportErrors(reportContext) })
	reports := make([]Report, len(targets))
	for i, target := range targets {
		attempts.Go(func() { reports[i] = s.retryOn(ctx, target, try) })
	}
	attempts.Wait()
	stopReports()
	reporter.Wait()
	if i := slices.IndexFunc(reports, func(report Report) bool { return report.Outcome != OutcomeCompleted }); i >= 0 {
		return reports[i]
	}
	return Report{Outcome: OutcomeCompleted}
}

func (s *step) retryOn(ctx context.Context, target change.Target, try attempt) Report {
	defer s.recordError(target.Name, nil)
	for timeout := initialAttemptTimeout; ctx.Err() == nil; wait.Sleep(ctx, retryDelay) {
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		report, err := try(attemptContext, target)
		if attemptContext.Err() != nil {
			timeout *= 2
		}
		if cancel(); err == nil {
			return report
		}
		s.recordError(target.Name, err)
	}
	return Report{Outcome: OutcomeCompleted}
}

func (s *step) recordError(name string, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delete(s.errors, name); err != nil {
		s.errors[name] = err.Error()
	}
}

func (s *step) summarizeErrors() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	names := slices.Sorted(maps.Keys(s.errors))
	switch len(names) {
	case 0:
		return ""
	case 1:
		return names[0] + ": " + s.errors[names[0]]
	default:
		return fmt.Sprintf("%s and %d more stores: %s", names[0], len(names)-1, s.errors[names[0]])
	}
}

// reportErrors keeps Operation.LastError current until ctx ends.
func (s *step) reportErrors(ctx context.Context) {
	for wait.Sleep(ctx, reportInterval) {
		summary := s.summarizeErrors()
		if summary != s.operation.LastError && s.submit(ctx, Report{Outcome: OutcomeBlocked, Error: summary}) == nil {
			s.operation.LastError = summary
		}
	}
}
