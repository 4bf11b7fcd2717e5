package splitter

import (
	"context"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/cluster/placement"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/split/backfill"
	"github.com/tablesplit/tablesplit/internal/split/stream"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	methodReport = "splitter.report"
	// propagationTimeout limits the wait for the other splitters to act on a command.
	propagationTimeout = 3 * time.Second
)

// report is what one splitter is doing.
type report struct {
	Node string `json:"node"`
	// Revision is that of the node's controller.State.
	Revision uint64          `json:"revision"`
	Readers  []stream.Status `json:"readers"`
	// Copy and VerificationError are set by the coordinator.
	Copy              *backfill.Progress `json:"copy"`
	VerificationError string             `json:"verification_error,omitempty"`
	// reportLostWrites sets the remaining fields.
	SavedWrites      string `json:"saved_writes,omitempty"`
	LostWriteProblem string `json:"lost_write_problem,omitempty"`
}

func (s *Service) serveReport(context.Context, string, admin.Empty) (*report, error) {
	result := &report{Node: s.NodeName, Revision: s.getState().Revision, VerificationError: s.verification.getLastError()}
	s.reportLostWrites(result)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, reader := range s.readers {
		result.Readers = append(result.Readers, reader.GetStatus())
	}
	if s.coordinator != nil {
		result.Copy = new(s.coordinator.GetProgress())
	}
	return result, nil
}

func (s *Service) serveReaderLoads(context.Context, string, admin.Empty) (map[string]controller.ReaderLoad, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	loads := map[string]controller.ReaderLoad{}
	for log, reader := range s.readers {
		status := reader.GetStatus()
		lags := map[string]controller.SinkLag{}
		for _, sink := range status.Sinks {
			if sink.Lag > 0 || sink.IsLagInherited {
				lags[sink.Name] = controller.SinkLag{Lag: sink.Lag, IsInherited: sink.IsLagInherited}
			}
		}
		loads[controller.GetReaderLease(log)] = controller.ReaderLoad{
			Counter: placement.Counter{Term: status.Term, Count: status.TailedCount}, HasSpool: status.SpoolBytes > 0,
			Lags: lags,
		}
	}
	return loads, nil
}

// collectReports returns the reports of the splitters that answer.
func (s *Service) collectReports(ctx context.Context) []*report {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	reports := mapParallel(s.Controller.Router().Routes().Splitters, func(splitter routing.Replica) *report {
		result, _ := rpc.CallJSON[*report](admin.Empty{}, func(body []byte) ([]byte, error) {
			return s.getPool().Call(ctx, splitter.Address, 0, methodReport, body)
		})
		return result
	})
	return slices.DeleteFunc(reports, func(result *report) bool { return result == nil })
}

// waitForSplitters waits, up to propagationTimeout, until each splitter that answers has this node's State and is done.
func (s *Service) waitForSplitters(ctx context.Context, isDone func(*report) bool) {
	ctx, cancel := context.WithTimeout(ctx, propagationTimeout)
	defer cancel()
	revision := s.getState().Revision
	isPending := func(result *report) bool { return result.Revision < revision || !isDone(result) }
	for slices.ContainsFunc(s.collectReports(ctx), isPending) {
		if !wait.Sleep(ctx, pollInterval/5) {
			return
		}
	}
}

// measureLag returns the highest lag that slowing the copy could reduce: that of sinks that are neither paused nor failing.
func (s *Service) measureLag(ctx context.Context) time.Duration {
	var lag time.Duration
	for _, result := range s.collectReports(ctx) {
		for _, reader := range result.Readers {
			for _, sink := range reader.Sinks {
				if sink.IsConnected && !sink.IsPaused && sink.LastError == "" && reader.LastError == "" {
					lag = max(lag, sink.Lag)
				}
			}
		}
	}
	return lag
}
