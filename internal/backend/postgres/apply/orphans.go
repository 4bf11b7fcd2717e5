package apply

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const (
	orphanPageLength = 2000
	// orphanSweepDuration bounds a store's work in one garbage collection. The next one continues the sweep.
	orphanSweepDuration = 200 * time.Millisecond
	// maxExactBatchAge is how long streamed_batch lists every transaction, at most.
	maxExactBatchAge = 5 * time.Minute
)

// orphanSweep finds the version entries whose rows plain SQL has deleted, truncated or detached, and makes them
// tombstones, which are collected under R4 like any other.
type orphanSweep struct {
	mutex sync.Mutex
	// lastKey is empty at the start of a sweep.
	lastKey []byte
}

func (o *orphanSweep) markOrphans(ctx context.Context, s *meta.Store) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return s.Binder.ConnectBound(ctx, s.Pools.Sink, func(connection *pgx.Conn, bound *meta.Binding) error {
		for start := time.Now(); ; {
			err := o.markPage(ctx, s, connection, bound)
			if err != nil || len(o.lastKey) == 0 || time.Since(start) > orphanSweepDuration {
				return err
			}
		}
	})
}

func (o *orphanSweep) markPage(ctx context.Context, s *meta.Store, connection *pgx.Conn, bound *meta.Binding) error {
	var keys [][]byte
	var key []byte
	var writerID uint32
	writerIDs := map[string]uint32{}
	rows, _ := connection.Query(ctx, s.Expand(`SELECT key, xmin FROM {meta}.row_version
		WHERE key > coalesce($1, ''::bytea) AND deleted_at IS NULL ORDER BY key LIMIT $2`), o.lastKey, orphanPageLength)
	if _, err := pgx.ForEachRow(rows, []any{&key, &writerID}, func() error {
		keys, writerIDs[string(key)] = append(keys, key), writerID
		return nil
	}); err != nil {
		return err
	}
	batch, liveByTable := &pgx.Batch{}, map[*meta.Binding]*meta.LiveRows{}
	var err error
	for table, tableKeys := range bound.PartitionKeysByTable(keys) {
		if liveByTable[table], err = table.QueueLiveRowRead(batch, tableKeys); err != nil {
			return err
		}
	}
	if err := connection.SendBatch(ctx, batch).Close(); err != nil {
		return err
	}
	if o.lastKey = nil; len(keys) == orphanPageLength {
		o.lastKey = key
	}
	keys = slices.DeleteFunc(keys, func(key []byte) bool {
		return liveByTable[bound.FindTable(key)].Rows[string(key)].WriterID != 0
	})
	orphanWriterIDs := make([]uint32, len(keys))
	for i, key := range keys {
		orphanWriterIDs[i] = writerIDs[string(key)]
	}
	// An entry that was written again since the read has another xmin.
	_, err = connection.Exec(ctx, s.Expand(`UPDATE {meta}.row_version SET deleted_at = now() WHERE key = ANY(ARRAY(
		SELECT key FROM unnest($1::bytea[], $2::xid[]) orphan(key, writer), LATERAL (SELECT FROM {meta}.row_version v
			WHERE v.key = orphan.key AND v.xmin = orphan.writer FOR UPDATE SKIP LOCKED) locked))`), keys, orphanWriterIDs)
	return err
}

// CollectGarbage deletes the tombstones older than tombstoneAge, raising the floor over them (R4).
// It does not install the store.
func (k *Sink) CollectGarbage(ctx context.Context, tombstoneAge time.Duration) error {
	s := k.store
	const tombstonesPerTransaction = 10000
	if _, err := s.Binder.Bind(ctx, s.Pools.Sink, false); err != nil {
		return meta.IgnoreNotInstalled(err)
	}
	if err := k.orphans.markOrphans(ctx, s); err != nil {
		return err
	}
	if err := meta.ThinBatchVersions(ctx, s, min(tombstoneAge, maxExactBatchAge)); err != nil {
		return err
	}
	for count := tombstonesPerTransaction; count == tombstonesPerTransaction; {
		err := s.States.Update(ctx, s.Shards, func(t *meta.Transaction) error {
			rows, _ := t.Connection.Query(ctx, s.Expand(`SELECT key, shard, epoch, position FROM {meta}.row_version
				WHERE deleted_at <= now() - $1::interval ORDER BY deleted_at LIMIT $2 FOR UPDATE SKIP LOCKED`), tombstoneAge, tombstonesPerTransaction)
			var row change.Row
			var keys [][]byte
			_, err := pgx.ForEachRow(rows, []any{&row.Key, &row.Shard, &row.Version.Epoch, &row.Version.Position}, func() error {
				if shard := t.State.FindShard(row.Shard); shard != nil && t.State.RaiseFloor(shard, row.Version) == row.Version {
					keys = append(keys, row.Key)
				}
				return nil
			})
			if count = len(keys); count > 0 {
				t.Batch.Queue(s.Expand("DELETE FROM {meta}.row_version WHERE key = ANY($1)"), keys)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
