package rowstore

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

const (
	// rebuildWorkerCount is the concurrent requests of a rebuild. The donor admits as many as it has room for.
	rebuildWorkerCount = 8
	keysPerRequest     = 2048
	// A round remembers fetched keys in 1/fetchedKeysDivisor of Options.MemoryBytes, at keySetEntryBytes beside each key.
	fetchedKeysDivisor = 64
	keySetEntryBytes   = 48
)

// keySet is the keys that a round has fetched. Its export does not change, so a key that many summaries name,
// as that of a hot row, is fetched once.
type keySet struct {
	keys      map[string]struct{}
	freeBytes int64
}

// add reports whether the set lacked key. A full set keeps its earlier keys, among which the hot ones are.
func (s *keySet) add(key []byte) bool {
	if _, found := s.keys[string(key)]; found {
		return false
	}
	if s.freeBytes -= int64(len(key) + keySetEntryBytes); s.freeBytes >= 0 {
		s.keys[string(key)] = struct{}{}
	}
	return true
}

// updateRows fetches the copied rows that commands after oldestIndex name, until it reaches the donor's index or
// the end of the round.
func (r *rebuild) updateRows(ctx context.Context, donor replication.Donor) error {
	lastDeltaKey, err := readLastKey(r.table.engine.live, getLiveSpan(deltaSpace, r.table.id))
	if r.hasDeltas = lastDeltaKey != nil; err != nil {
		return r.table.engine.fail(err)
	}
	deadline := time.Now().Add(donor.RoundDuration())
	fetched := keySet{keys: map[string]struct{}{}, freeBytes: r.table.scaleToShards(r.table.engine.options.MemoryBytes/fetchedKeysDivisor, 0)}
	for isFirst := true; r.oldestIndex < donor.Index() && (isFirst || time.Now().Before(deadline)); isFirst = false {
		encoded, through, err := donor.ReadSummary(ctx, r.oldestIndex)
		summary := changeSummary{ranges: change.RangeSet{{}}}
		if err == nil {
			err = wire.Unmarshal(encoded, &summary)
		}
		if err != nil && !failure.Is(err, failure.Truncated) {
			return err
		}
		r.hasLostRanges = r.hasLostRanges || len(summary.ranges) > 0
		if r.copied = subtractRanges(r.copied, summary.ranges); len(r.copied) == 0 {
			r.oldestIndex = donor.Index()
			return nil
		}
		keys := slices.DeleteFunc(summary.keys, func(key []byte) bool { return !r.copied.Contains(key) || !fetched.add(key) })
		workers, workerCtx := errgroup.WithContext(ctx)
		workers.SetLimit(rebuildWorkerCount)
		for part := range slices.Chunk(keys, keysPerRequest) {
			workers.Go(func() error {
				return donor.Fetch(workerCtx, encodeExportRequest(exportRows, new(keyList(part))), r.storeRows)
			})
		}
		if err := workers.Wait(); err != nil {
			return err
		}
		r.oldestIndex = through
	}
	return nil
}

func subtractRanges(set, removed change.RangeSet) (remaining change.RangeSet) {
	for _, keys := range set {
		remaining = append(remaining, removed.FindMissing(keys)...)
	}
	return remaining
}

// storeRows stores an item of exportRows.
func (r *rebuild) storeRows(item []byte) error {
	e, group := r.table.engine, r.table.id
	live, base := e.live.NewBatch(), e.base.NewBatch()
	defer closeQuietly(live)
	defer closeQuietly(base)
	var key []byte
	for in := wire.NewReader(item); in.Len() > 0; {
		row := change.Row{Key: in.Bytes()}
		isLive, stored := in.Bool(), in.Bytes()
		if err := errors.Join(in.Err(), decodeStoredRow(stored, &row)); err != nil {
			return err
		}
		if key = appendLiveKey(key[:0], deltaSpace, group, row.Key); r.hasDeltas {
			_ = live.Delete(key, nil)
		}
		if key = appendLiveKey(key[:0], rowSpace, group, row.Key); isLive {
			_ = live.Set(key, stored, nil)
		} else {
			_ = live.Delete(key, nil)
			if key = appendBaseKey(key[:0], group, r.generation, row.Key); len(stored) == 0 {
				_ = base.Delete(key, nil)
				_ = live.Delete(appendLiveKey(key[:0], sampleSpace, group, row.Key), nil)
				continue
			}
			_ = base.Set(key, stored, nil)
		}
		if key = appendIndexKey(key[:0], group, &row); len(key) > 0 {
			_ = live.Set(key, nil, nil)
		}
	}
	return e.fail(errors.Join(base.Commit(pebble.NoSync), live.Commit(pebble.NoSync)))
}
