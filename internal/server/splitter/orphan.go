package splitter

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
)

// comparisonStallTimeout limits the time without progress while a sink is compared with the source.
const comparisonStallTimeout = 30 * time.Second

// maxLookupKeyCount is the number of a sink's rows that are read from the source at a time.
const maxLookupKeyCount = 1024

var errRowNotInSource = errors.New("the source lacks a row of the sink")

// orphanedSink is a sink without a log whose split no table remembers.
type orphanedSink struct {
	*change.Target
	state *change.State
}

func (o orphanedSink) isProtected() bool { return o.state.Shards[0].Recovery.IsBlank }

// protectOrphanedSinks precedes a command that would empty or repair sinks. If the source lacks any of their rows, the
// result is Refused, and every partition of the index answers only exports until the next start or abort.
func (s *Service) protectOrphanedSinks(ctx context.Context, sinks []orphanedSink) error {
	if !slices.ContainsFunc(sinks, orphanedSink.isProtected) {
		if err := s.requireRowsInSource(ctx, sinks); !errors.Is(err, errRowNotInSource) {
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

// requireRowsInSource returns errRowNotInSource unless the source has every row of sinks, with the same values.
func (s *Service) requireRowsInSource(ctx context.Context, sinks []orphanedSink) error {
	ctx, cancel := rangejob.WithStallTimeout(ctx, comparisonStallTimeout)
	defer cancel()
	for _, sink := range sinks {
		var err error
		for _, replica := range sink.Sink.ListReplicas() {
			if err = s.compareWithSource(ctx, sink.Target, replica); err == nil || errors.Is(err, errRowNotInSource) {
				break
			}
		}
		if err != nil {
			return fmt.Errorf("compare %s with the source: %w", sink.Name, err)
		}
	}
	return nil
}

// compareWithSource is requireRowsInSource for one replica of target.
func (s *Service) compareWithSource(ctx context.Context, target *change.Target, replica change.Replica) error {
	comparison := &change.Comparison{SchemaRevision: s.Schema.GetLatest().GetRevision()}
	for _, shard := range target.Shards {
		comparison.Expected = append(comparison.Expected, change.ShardBuckets{Shard: shard})
	}
	// A replica may return the error of its callback in another form.
	var lookupErr error
	_, err := replica.Compare(ctx, comparison, func(page []change.Fingerprint) error {
		for fingerprints := range slices.Chunk(page, maxLookupKeyCount) {
			rangejob.ReportProgress(ctx)
			if lookupErr = s.lookUpInSource(ctx, target, fingerprints); lookupErr != nil {
				break
			}
		}
		return lookupErr
	})
	return cmp.Or(lookupErr, err)
}

func (s *Service) lookUpInSource(ctx context.Context, target *change.Target, fingerprints []change.Fingerprint) error {
	keys, missingHashes := make([][]byte, len(fingerprints)), map[uint64]bool{}
	for i, fingerprint := range fingerprints {
		keys[i], missingHashes[fingerprint.Hash] = fingerprint.Key, true
	}
	slices.SortFunc(keys, bytes.Compare)
	patch, err := s.Topology.Total.ReadRows(ctx, keys)
	if middle := len(fingerprints) / 2; middle > 0 && failure.Is(err, failure.TooLarge) {
		return cmp.Or(s.lookUpInSource(ctx, target, fingerprints[:middle]), s.lookUpInSource(ctx, target, fingerprints[middle:]))
	} else if err != nil {
		return err
	}
	for _, row := range patch.Rows {
		if row.Deleted {
			continue
		}
		if target.IsProjected {
			row.Value = s.Schema.GetLatest().AppendProjection(nil, row.Value)
		}
		delete(missingHashes, change.HashRow(row.Key, row.Value))
	}
	if len(missingHashes) > 0 {
		return errRowNotInSource
	}
	return nil
}
