package splitter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
)

const (
	// maxSampleRowCount limits the rows of one sink that are compared with the source.
	maxSampleRowCount = 512
	// minRestoredFraction is the part of the sampled rows that a restored source has, unlike an erased one.
	minRestoredFraction = 0.8
	sampleStallTimeout  = 30 * time.Second
)

// orphanedSink is a sink without a log whose split no table remembers.
type orphanedSink struct {
	*change.Target
	state *change.State
}

func (o orphanedSink) isProtected() bool { return o.state.Shards[0].Recovery.IsBlank }

// protectOrphanedSinks precedes a command that would empty or repair sinks. If the source lacks many of their rows, the
// result is Refused, and every partition of the index answers only exports until the next start or abort.
func (s *Service) protectOrphanedSinks(ctx context.Context, sinks []orphanedSink) error {
	if !slices.ContainsFunc(sinks, orphanedSink.isProtected) {
		if isRestored, err := s.isMostlyInSource(ctx, sinks); isRestored || err != nil {
			return err
		}
	}
	errs := []error{change.NewOrphanError(failure.Refused, "the index or a combined copy")}
	for _, orphan := range sinks {
		if sink, isRecoverable := orphan.Sink.(change.Recoverable); isRecoverable && !orphan.isProtected() {
			amendment := change.NewAmendment(&orphan.state.Shards[0])
			amendment.Recovery.IsBlank = true
			amendContext, cancel := context.WithTimeout(ctx, rangejob.CallTimeout)
			errs = append(errs, sink.Amend(amendContext, amendment))
			cancel()
		}
	}
	return errors.Join(errs...)
}

// isMostlyInSource reports whether the source has minRestoredFraction of the rows of sinks, with the same values.
func (s *Service) isMostlyInSource(ctx context.Context, sinks []orphanedSink) (bool, error) {
	ctx, cancel := rangejob.WithStallTimeout(ctx, sampleStallTimeout)
	defer cancel()
	var sampledCount, matchCount float64
	for _, sink := range sinks {
		keysByHash, err := s.sampleKeys(ctx, sink.Target)
		if err != nil {
			return false, fmt.Errorf("read %s to compare it with the source: %w", sink.Name, err)
		} else if len(keysByHash) == 0 {
			continue
		}
		patch, err := s.Topology.Total.ReadRows(ctx, slices.SortedFunc(maps.Values(keysByHash), bytes.Compare))
		if err != nil {
			return false, fmt.Errorf("read the source to compare it with %s: %w", sink.Name, err)
		}
		sampledCount += float64(len(keysByHash))
		for _, row := range patch.Rows {
			if !row.Deleted && sink.IsProjected {
				row.Value = s.Schema.GetLatest().AppendProjection(nil, row.Value)
			}
			if !row.Deleted && keysByHash[change.HashRow(row.Key, row.Value)] != nil {
				matchCount++
			}
		}
	}
	return matchCount >= minRestoredFraction*sampledCount, nil
}

// sampleKeys reads all of target, and returns the keys of the rows with the lowest hashes, which are a uniform sample.
func (s *Service) sampleKeys(ctx context.Context, target *change.Target) (keysByHash map[uint64][]byte, err error) {
	comparison := &change.Comparison{SchemaRevision: s.Schema.GetLatest().GetRevision()}
	for _, shard := range target.Shards {
		comparison.Expected = append(comparison.Expected, change.ShardBuckets{Shard: shard})
	}
	for _, replica := range target.Sink.ListReplicas() {
		keysByHash = map[uint64][]byte{}
		maxHash := uint64(math.MaxUint64)
		_, err = replica.Compare(ctx, comparison, func(page []change.Fingerprint) error {
			rangejob.ReportProgress(ctx)
			for _, fingerprint := range page {
				if fingerprint.Hash <= maxHash {
					keysByHash[fingerprint.Hash] = slices.Clone(fingerprint.Key)
				}
				if len(keysByHash) > maxSampleRowCount {
					maxHash /= 2
					maps.DeleteFunc(keysByHash, func(hash uint64, _ []byte) bool { return hash > maxHash })
				}
			}
			return nil
		})
		if err == nil {
			break
		}
	}
	return keysByHash, err
}
