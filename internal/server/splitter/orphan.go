package splitter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// sampleRowCount is the number of rows of a sink that protectOrphanedSink compares with the source.
const sampleRowCount = 256

var errSampleComplete = errors.New("the sample is complete")

// protectOrphanedSink precedes a command that would empty or repair target, a sink without a log whose split no table
// remembers. state is the sink's.
//
// A source that was restored from before that split has most of the sink's rows, and an erased one does not. For the
// latter the result is Refused, and an index answers only exports until the next start or abort.
func protectOrphanedSink(
	ctx context.Context, source change.Store, table *schema.Schema, target *change.Target, state *change.State,
) error {
	isRedundant, err := isMostlyInSource(ctx, source, table, target)
	if err != nil {
		return fmt.Errorf("compare %s with the source: %w", target.Name, err)
	} else if isRedundant {
		return nil
	}
	if sink, isRecoverable := target.Sink.(change.Recoverable); isRecoverable && !state.Shards[0].Recovery.IsBlank {
		amendment := change.NewAmendment(&state.Shards[0])
		amendment.Recovery.IsBlank = true
		if err := sink.Amend(ctx, amendment); err != nil {
			return err
		}
	}
	return change.NewOrphanError(failure.Refused, target.Name)
}

// isMostlyInSource reports whether source has at least half of the first rows of target, with the same values.
func isMostlyInSource(ctx context.Context, source change.Store, table *schema.Schema, target *change.Target) (bool, error) {
	comparison := &change.Comparison{SchemaRevision: table.GetRevision()}
	for _, shard := range target.Shards {
		comparison.Expected = append(comparison.Expected, change.ShardBuckets{Shard: shard})
	}
	var keys [][]byte
	hashes := map[uint64]bool{}
	var err error
	for _, replica := range target.Sink.ListReplicas() {
		keys = nil
		_, err = replica.Compare(ctx, comparison, func(page []change.Fingerprint) error {
			for _, fingerprint := range page {
				if len(keys) == sampleRowCount {
					return errSampleComplete
				}
				keys, hashes[fingerprint.Hash] = append(keys, slices.Clone(fingerprint.Key)), true
			}
			return nil
		})
		if err == nil || len(keys) == sampleRowCount {
			err = nil
			break
		}
	}
	if err != nil || len(keys) == 0 {
		return err == nil, err
	}
	slices.SortFunc(keys, bytes.Compare)
	patch, err := source.ReadRows(ctx, keys)
	if err != nil {
		return false, err
	}
	matchCount := 0
	for _, row := range patch.Rows {
		if !row.Deleted && target.IsProjected {
			row.Value = table.AppendProjection(nil, row.Value)
		}
		if !row.Deleted && hashes[change.HashRow(row.Key, row.Value)] {
			matchCount++
		}
	}
	return 2*matchCount >= len(keys), nil
}
