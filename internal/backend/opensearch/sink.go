package opensearch

import (
	"cmp"
	"context"
	"net/http"
	"sort"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// Join implements change.Sink.
func (p *Partition) Join(ctx context.Context, join *change.Join) (result change.BatchResult, err error) {
	_, err = p.invalidate(ctx, func(next *record) (err error) {
		wasJoined := next.state.FindCursor(join.Log) != nil
		result, err = next.state.ApplyJoin(join)
		// A write from before a gap must not land after the repair, which would not have seen it.
		if wasJoined {
			next.Generation++
		}
		return err
	})
	return result, err
}

// Reset implements change.Sink.
func (p *Partition) Reset(ctx context.Context, reset *change.Reset) error {
	_, err := p.invalidate(ctx, func(next *record) error { return next.reset(reset) })
	return err
}

// invalidate commits a change of the record that may start a generation, and returns the record with the earlier generations sealed.
func (p *Partition) invalidate(ctx context.Context, modify func(*record) error) (*record, error) {
	var before *record
	next, err := p.updateRecord(ctx, func(next *record) error {
		before = next.clone()
		return modify(next)
	})
	if isDamage(err) {
		return nil, p.discardIndex(ctx, next, err)
	} else if before != nil && hasErrorType(err, "index_not_found_exception") {
		return nil, p.discardIndexWithoutAlias(ctx, before, err)
	} else if err != nil {
		return nil, err
	}
	return p.sealOldGenerations(ctx, next)
}

// CollectTombstones raises each shard's floor toward its entry in limits, and deletes the tombstones through it (R4).
func (p *Partition) CollectTombstones(ctx context.Context, limits []change.ShardVersion) error {
	var collectable []any
	var index string
	sealed, err := p.invalidate(ctx, func(next *record) error {
		// A write in flight may be older than a tombstone, so it must fail before the tombstone is deleted.
		next.Generation++
		collectable, index = nil, next.getIndex()
		for _, limit := range limits {
			floor := next.state.RaiseFloor(next.state.FindShard(limit.Shard), limit.Version)
			collectable = append(collectable, matchAll(matchTerm(shardField, limit.Shard), matchRange(rankField, "lte", computeRank(floor))))
		}
		return nil
	})
	if err != nil || len(collectable) == 0 {
		return err
	}
	// A tombstone that has landed since may be a late write, which must stay until it is found.
	request := object{"query": matchAll(matchTerm(deletedField, true), matchAny(collectable...), matchRange(sequenceNumberField, "lte", sealed.Seal.SequenceNumber))}
	return p.client.call(ctx, http.MethodPost, "/"+index+"/_delete_by_query?conflicts=proceed&refresh=true", request, nil)
}

// newWriteCodec has the sender's schema. If that is not the index's, the sender's generation is rejected.
func (p *Partition) newWriteCodec() *documentCodec {
	return newDocumentCodec(p.codec.schema.GetLatest())
}

// GetApplyTimeout implements change.SlowSink. A response that a proxy has lost delays the stream for this long.
func (p *Partition) GetApplyTimeout() time.Duration { return requestTimeout }

// Apply implements change.Sink.
func (p *Partition) Apply(ctx context.Context, batch *change.Batch) (result change.BatchResult, err error) {
	for i := range batch.Records {
		if record := &batch.Records[i]; record.Kind == change.RecordJump {
			jump := change.Jump{From: record.GetPreviousPosition(), To: record.Position}
			if err := p.invalidateLostWrites(ctx, batch, jump); err != nil {
				return result, err
			}
		}
	}
	err = p.commit(ctx, nil, func(state *change.State, rows *bulk) (err error) {
		written := batch
		if rows == nil {
			// A Release from another log may have arrived since, and would admit records whose rows were not written.
			written = truncateBatch(batch, result.Cursor)
		}
		var rowErr error
		result, err = state.ApplyBatch(written, func(record *change.Record) {
			if rows != nil && rowErr == nil && record.IsRow() {
				row := record.ToRow()
				rowErr = rows.add(p.newWriteCodec(), &row, row.Version)
			}
		})
		return cmp.Or(err, rowErr)
	})
	return result, err
}

// truncateBatch returns the part of batch through position.
func truncateBatch(batch *change.Batch, position uint64) *change.Batch {
	truncated := *batch
	truncated.Through = min(batch.Through, position)
	truncated.Records = batch.Records[:sort.Search(len(batch.Records), func(i int) bool { return batch.Records[i].Position > position })]
	return &truncated
}

// mapLows returns each snapshot's Low by its shard.
func mapLows(snapshots []change.Snapshot) map[int]change.Version {
	lows := make(map[int]change.Version, len(snapshots))
	for _, snapshot := range snapshots {
		lows[snapshot.Shard] = snapshot.Low
	}
	return lows
}

// Repair implements change.Sink. A row's rank is the patch's snapshot, so it replaces whatever is not newer than that.
func (p *Partition) Repair(ctx context.Context, patch *change.Patch) error {
	if len(patch.Completed) > 0 {
		// GetState finds a restore that has lost the range's earlier patches.
		if _, err := p.GetState(ctx); err != nil {
			return err
		}
	}
	ranks := mapLows(patch.Snapshots)
	return p.commit(ctx, change.ListTargets(patch.Snapshots), func(state *change.State, rows *bulk) error {
		var rowErr error
		err := state.ApplyPatch(patch, func(row *change.Row, _ func(change.Version) bool) {
			if rows != nil && rowErr == nil {
				rowErr = rows.add(p.newWriteCodec(), row, ranks[row.Shard])
			}
		})
		return cmp.Or(err, rowErr)
	})
}

// NewChunkWriter implements change.Sink.
func (p *Partition) NewChunkWriter() change.ChunkWriter { return &chunkWriter{partition: p} }

type chunkWriter struct {
	partition *Partition
	rows      bulk
}

func (w *chunkWriter) Add(row *change.Row) error {
	return w.rows.add(w.partition.newWriteCodec(), row, row.Version)
}

func (w *chunkWriter) Commit(ctx context.Context, chunk *change.Chunk) error {
	lows := mapLows(chunk.Snapshots)
	for i := range w.rows.items {
		w.rows.items[i].basis = computeRank(lows[w.rows.items[i].shard])
	}
	return w.partition.commit(ctx, change.ListTargets(chunk.Snapshots), func(state *change.State, rows *bulk) error {
		isNew, err := state.ApplyChunk(chunk)
		if isNew && rows != nil {
			*rows = w.rows
		}
		return err
	})
}

func (w *chunkWriter) Close() { w.rows = bulk{} }

// commit waits for after, writes the rows of a transition, and then commits the transition to the state.
// transition runs on a copy of the state to collect the rows, and with nil rows for the commit.
func (p *Partition) commit(ctx context.Context, after []change.ShardVersion, transition func(*change.State, *bulk) error) error {
	for {
		if len(after) > 0 {
			if _, err := p.waitForRecord(ctx, after); err != nil {
				return err
			}
		}
		var rows bulk
		admitted, err := p.updateRecord(ctx, func(next *record) error {
			planned := next.state.Clone()
			rows = bulk{}
			if err := transition(planned, &rows); err != nil {
				return err
			}
			if len(rows.items) == 0 {
				next.state = planned
			} else {
				// Readers learn of the rows before they can see them, and a gap from now on finds the shards stale.
				next.announce(planned)
			}
			return nil
		})
		if isDamage(err) {
			return p.discardIndex(ctx, admitted, err)
		} else if err != nil {
			return err
		}
		if err := p.removeOldGenerations(ctx, admitted); err != nil || len(rows.items) == 0 {
			return err
		}
		marker, writeErr := p.client.writeBulk(ctx, admitted, rows.items)
		if isDamage(writeErr) {
			return p.discardIndex(ctx, admitted, writeErr)
		} else if writeErr != nil && !hasErrorType(writeErr, "index_not_found_exception") {
			return writeErr
		}
		committed, err := p.updateRecord(ctx, func(next *record) error {
			if next.getAlias() != admitted.getAlias() {
				return nil
			}
			if writeErr != nil {
				return writeErr
			}
			next.raiseMarker(marker)
			err := transition(next.state, nil)
			next.recordOverlap(admitted, rows.items)
			return err
		})
		if isDamage(err) {
			return p.discardIndex(ctx, committed, err)
		} else if hasErrorType(err, "index_not_found_exception") {
			return p.discardIndexWithoutAlias(ctx, admitted, err)
		}
		if err != nil || committed.getAlias() == admitted.getAlias() {
			return err
		}
	}
}
