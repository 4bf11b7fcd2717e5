package opensearch

import (
	"context"
	"maps"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// seal is the end of the writes that a raised floor must exclude (R4). Removing an alias does not stop a write that a node
// has already routed, and the primary can check no condition for a key without a document. Such a write is late if it
// lands after the seal with a basis below the floor. A repair or a collection begins only after the seal, and every read looks for late writes.
type seal struct {
	Generation int `json:"generation"`
	// SequenceNumber is a write in Generation. Every write before it was searchable when the seal was stored.
	SequenceNumber int64 `json:"sequence_number"`
	// Floors are those at the start of Generation.
	Floors []change.ShardVersion `json:"floors"`
}

// matchLateWrites has the generation only for speed: with it, just the segments that span the seal can match.
func (s *seal) matchLateWrites() object {
	shardsByFloor := map[int64][]int{}
	for _, floor := range s.Floors {
		shardsByFloor[computeRank(floor.Version)] = append(shardsByFloor[computeRank(floor.Version)], floor.Shard)
	}
	belowFloor := []any{object{"match_none": object{}}}
	for _, floor := range slices.Sorted(maps.Keys(shardsByFloor)) {
		belowFloor = append(belowFloor, matchAll(object{"terms": object{shardField: shardsByFloor[floor]}}, matchRange(basisField, "lt", floor)))
	}
	return matchAll(matchRange(sequenceNumberField, "gt", s.SequenceNumber), matchRange(generationField, "lt", s.Generation), matchAny(belowFloor...))
}

// sealOldGenerations returns a record whose seal covers the generations before current's, which is a result of updateRecord.
func (p *Partition) sealOldGenerations(ctx context.Context, current *record) (*record, error) {
	for generation := current.Generation; ; {
		if err := p.removeOldGenerations(ctx, current); err != nil || current.Seal.Generation >= generation {
			return current, err
		}
		created, sealErr := p.createSeal(ctx, current)
		if isDamage(sealErr) {
			return nil, p.discardIndex(ctx, current, sealErr)
		}
		next, err := p.updateRecord(ctx, func(next *record) error {
			// createSeal has looked for the late writes of current's seal only.
			if next.Generation != current.Generation || next.Seal.Generation != current.Seal.Generation {
				return nil
			}
			next.Seal = created
			return sealErr
		})
		if hasErrorType(err, "index_not_found_exception") {
			return nil, p.discardIndexWithoutAlias(ctx, current, err)
		} else if err != nil {
			return nil, err
		}
		current = next
	}
}

// createSeal returns the seal of current's generation, or errLateWrite if the seal that it replaces has one.
func (p *Partition) createSeal(ctx context.Context, current *record) (seal, error) {
	end, err := p.client.writeBulk(ctx, current, nil)
	if err == nil {
		err = p.waitForEarlierWrites(ctx, current, end.SequenceNumber)
	}
	refreshed := current.clone()
	if err == nil {
		refreshed.Marker, err = p.client.writeBulk(ctx, current, nil)
	}
	if err == nil {
		_, err = shardCopy{p, 0}.useView(ctx, refreshed, func(view view) (bool, error) {
			_, err := view.search(ctx, object{"query": object{"match_none": object{}}, "size": 1})
			return false, err
		})
	}
	created := seal{Generation: current.Generation, SequenceNumber: end.SequenceNumber}
	for _, shard := range current.state.Shards {
		created.Floors = append(created.Floors, change.ShardVersion{Shard: shard.Shard, Version: shard.Floor})
	}
	return created, err
}

// waitForEarlierWrites returns once every copy has all writes through sequenceNumber. Concurrent writes finish in any order.
func (p *Partition) waitForEarlierWrites(ctx context.Context, current *record, sequenceNumber int64) error {
	for backoff := (wait.Backoff{MinDelay: minPollInterval, MaxDelay: maxPollInterval}); ; {
		if primary, err := p.client.fetchPrimaryStatus(ctx, current.getIndex()); err != nil || primary.Progress.GlobalCheckpoint >= sequenceNumber {
			return err
		}
		if err := wait.SleepOrFail(ctx, backoff.NextDelay()); err != nil {
			return err
		}
	}
}
