package splitter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/stream"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// reverseStreamTimeout covers the move of a reader's lease, and a dormant log's interval between pages.
const reverseStreamTimeout = 8 * time.Second

// readerSet has the status of each log's running reader.
type readerSet map[change.LogID]*stream.Status

// findReaders leaves out the readers whose leases in state have moved on.
func findReaders(state *controller.State, reports []*report) readerSet {
	readers := readerSet{}
	for _, result := range reports {
		for i, reader := range result.Readers {
			if state.Leases[controller.GetReaderLease(reader.Log)].Term == reader.Term {
				readers[reader.Log] = &result.Readers[i]
			}
		}
	}
	return readers
}

// checkReverseStreams returns nil if a running reader feeds each shard's old write side from the log of its new one.
func (readers readerSet) checkReverseStreams(shards []int, toShards bool) error {
	for _, shard := range shards {
		newOwner, oldOwner := change.TotalLog, change.LogID(shard)
		if toShards {
			newOwner, oldOwner = oldOwner, newOwner
		}
		if err := readers.checkStream(newOwner, oldOwner); err != nil {
			return fmt.Errorf("the reverse stream from %s to %s is not running: %w", newOwner, oldOwner, err)
		}
	}
	return nil
}

func (readers readerSet) checkStream(log, sinkLog change.LogID) error {
	reader := readers[log]
	if reader == nil {
		return errors.New("no splitter reads that log")
	}
	index := slices.IndexFunc(reader.Sinks, func(sink stream.SinkStatus) bool { return sink.Name == sinkLog.String() })
	if index < 0 {
		return errors.New("its reader has no such sink")
	}
	sink := &reader.Sinks[index]
	switch {
	case reader.LastError != "" && !reader.IsSpoolError:
		return errors.New(reader.LastError)
	case sink.LastError != "":
		return errors.New(sink.LastError)
	case sink.IsPaused:
		return fmt.Errorf("%s is paused: resume it first", sink.Name)
	case !sink.IsConnected:
		return errors.New("its reader is connecting")
	case log != change.TotalLog && sink.Lag > lagLimit:
		// The total table's log is exempt, because a rollback is the remedy for an overload.
		return fmt.Errorf("it lags by %.0f s", sink.Lag.Seconds())
	}
	return nil
}

// waitForReverseStreams repeats checkReverseStreams with new reports, for up to reverseStreamTimeout.
func (s *Service) waitForReverseStreams(ctx context.Context, shards []int, toShards bool) error {
	deadline := time.Now().Add(reverseStreamTimeout)
	for {
		reports := s.collectReports(ctx)
		err := findReaders(s.getState(), reports).checkReverseStreams(shards, toShards)
		if err == nil || time.Now().After(deadline) || !wait.Sleep(ctx, pollInterval) {
			return err
		}
	}
}

// waitUntilShardLogsAreRead returns once every shard's log feeds the total table, as a cutover requires. The log of a
// shard that is not cut over has no changes, so the sinks can be caught up without it.
func (s *Service) waitUntilShardLogsAreRead(ctx context.Context) error {
	shards := change.ListShards(s.Cluster.Shards, 0, 1)
	for s.waitForReverseStreams(ctx, shards, true) != nil {
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}
