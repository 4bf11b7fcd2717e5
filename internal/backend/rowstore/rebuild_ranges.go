package rowstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/admission"
)

// A worker copies several ranges of rebuildRangeBytes in a round.
const rebuildRangeBytes = 40 << 20

// copyRanges copies missing ranges from donor, until there is none or the round ends.
func (r *rebuild) copyRanges(ctx context.Context, donor replication.Donor) error {
	missing := r.copied.FindMissing(change.KeyRange{})
	if err := r.table.engine.fail(errors.Join(r.clearRanges(missing), r.table.staging.createDirectory())); err != nil {
		return err
	}
	workers, ctx := errgroup.WithContext(ctx)
	planned := make(chan change.KeyRange)
	workers.Go(func() error {
		defer close(planned)
		return r.planRanges(ctx, donor, missing, planned)
	})
	var mutex sync.Mutex
	for worker := range rebuildWorkerCount {
		workers.Go(func() error {
			for keys := range planned {
				if err := (&rangeReceiver{table: r.table, worker: worker}).copyRange(ctx, donor, keys); err != nil {
					return err
				}
				mutex.Lock()
				r.copied = r.copied.Add(keys)
				mutex.Unlock()
			}
			return nil
		})
	}
	return workers.Wait()
}

// planRanges sends parts of missing to planned, and at least one.
func (r *rebuild) planRanges(
	ctx context.Context, donor replication.Donor, missing []change.KeyRange, planned chan<- change.KeyRange,
) error {
	deadline := time.Now().Add(donor.RoundDuration())
	targetBytes := cmp.Or(r.table.engine.options.rebuildRangeBytes, rebuildRangeBytes)
	for _, remaining := range missing {
		for hasMore := true; hasMore; {
			var parts rangeList
			if err := fetchMessage(ctx, donor, exportPlan, &planRequest{remaining, targetBytes}, &parts); err != nil {
				return err
			}
			for _, part := range parts {
				select {
				case planned <- part:
				case <-ctx.Done():
					return ctx.Err()
				}
				if time.Now().After(deadline) {
					return nil
				}
				remaining.Start, hasMore = part.End, len(part.End) > 0 && remaining.EndsAfter(part.End)
			}
		}
	}
	return nil
}

// clearRanges deletes the outdated rows in ranges, and those of other generations, which frees their disk space.
func (r *rebuild) clearRanges(ranges []change.KeyRange) error {
	e, group := r.table.engine, r.table.id
	all, current := getAllBaseSpan(group), getBaseSpan(group, r.generation)
	var live []pebble.KeyRange
	base := []pebble.KeyRange{{Start: all.Start, End: current.Start}, {Start: current.End, End: all.End}}
	if len(r.copied) == 0 {
		live = append(live, getLiveSpan(tombstoneSpace, group))
	}
	for _, keys := range ranges {
		narrowSpan := func(span pebble.KeyRange) pebble.KeyRange {
			bounds := newIteratorOptions(span, keys)
			return pebble.KeyRange{Start: bounds.LowerBound, End: bounds.UpperBound}
		}
		for _, space := range []keySpace{sampleSpace, rowSpace, deltaSpace} {
			live = append(live, narrowSpan(getLiveSpan(space, group)))
		}
		base = append(base, narrowSpan(current))
	}
	return errors.Join(deleteSpans(e.live, live...), deleteSpans(e.base, base...))
}

// rangeReceiver stores the answer to one exportRange.
type rangeReceiver struct {
	table  *table
	worker int
	// files has the sstable of each layer, by exportPart, once its first item has arrived.
	files [2]vfs.File
}

func (r *rangeReceiver) getPath(part exportPart) string {
	return r.table.staging.getPath(fmt.Sprintf("range-%d-%d.sst", r.worker, part))
}

func (r *rangeReceiver) copyRange(ctx context.Context, donor replication.Donor, keys change.KeyRange) error {
	e := r.table.engine
	err := donor.Fetch(ctx, encodeExportRequest(exportRange, &keys), r.storeItem)
	for part, layer := range [...]*pebble.DB{partLiveTable: e.live, partBaseTable: e.base} {
		file := r.files[part]
		if file == nil {
			continue
		}
		if err = errors.Join(err, e.fail(errors.Join(file.Sync(), file.Close()))); err == nil {
			err = e.fail(layer.Ingest(context.Background(), []string{r.getPath(exportPart(part))}))
		}
	}
	return err
}

func (r *rangeReceiver) storeItem(item []byte) error {
	e, in := r.table.engine, wire.NewReader(item)
	part := exportPart(in.Bounded(uint64(partIndexKeys)))
	if in.Err() != nil {
		return in.Err()
	}
	if part == partIndexKeys {
		batch := e.live.NewBatch()
		defer closeQuietly(batch)
		for in.Len() > 0 && in.Err() == nil {
			_ = batch.Set(in.Bytes(), nil, nil)
		}
		if in.Err() != nil {
			return in.Err()
		}
		return e.fail(batch.Commit(pebble.NoSync))
	}
	if r.files[part] == nil {
		// Create unlinks the previous range's file, so the layer's link to it stays intact.
		file, err := e.options.FS.Create(r.getPath(part), admission.UrgentCategory)
		if err != nil {
			return e.fail(err)
		}
		r.files[part] = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 1 << 20})
	}
	_, err := r.files[part].Write(in.Rest())
	return e.fail(err)
}
