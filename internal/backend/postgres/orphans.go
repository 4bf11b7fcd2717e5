package postgres

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	orphanPageLength = 2000
	// orphanSweepDuration bounds a store's work in one garbage collection. The next one continues the sweep.
	orphanSweepDuration = 200 * time.Millisecond
)

// orphanSweep finds the version entries whose rows plain SQL has deleted, truncated or detached, and makes them
// tombstones, which are collected under R4 like any other.
type orphanSweep struct {
	mutex sync.Mutex
	// lastKey is empty at the start of a sweep.
	lastKey []byte
}

func (o *orphanSweep) markOrphans(ctx context.Context, s *Store) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return s.binder.connectBound(ctx, s.pools.sink, func(connection *pgx.Conn, bound *binding) error {
		for start := time.Now(); ; {
			err := o.markPage(ctx, s, connection, bound)
			if err != nil || len(o.lastKey) == 0 || time.Since(start) > orphanSweepDuration {
				return err
			}
		}
	})
}

func (o *orphanSweep) markPage(ctx context.Context, s *Store, connection *pgx.Conn, bound *binding) error {
	var keys [][]byte
	var key []byte
	var writerID uint32
	writerIDs := map[string]uint32{}
	rows, _ := connection.Query(ctx, s.expand(`SELECT key, xmin FROM {meta}.row_version
		WHERE key > coalesce($1, ''::bytea) AND deleted_at IS NULL ORDER BY key LIMIT $2`), o.lastKey, orphanPageLength)
	if _, err := pgx.ForEachRow(rows, []any{&key, &writerID}, func() error {
		keys, writerIDs[string(key)] = append(keys, key), writerID
		return nil
	}); err != nil {
		return err
	}
	batch := &pgx.Batch{}
	live, err := bound.queueLiveRowRead(batch, keys)
	if err == nil {
		err = connection.SendBatch(ctx, batch).Close()
	}
	if err != nil {
		return err
	}
	if o.lastKey = nil; len(keys) == orphanPageLength {
		o.lastKey = key
	}
	keys = slices.DeleteFunc(keys, func(key []byte) bool { return live.rows[string(key)].writerID != 0 })
	orphanWriterIDs := make([]uint32, len(keys))
	for i, key := range keys {
		orphanWriterIDs[i] = writerIDs[string(key)]
	}
	// An entry that was written again since the read has another xmin.
	_, err = connection.Exec(ctx, s.expand(`UPDATE {meta}.row_version SET deleted_at = now() WHERE key = ANY(ARRAY(
		SELECT key FROM unnest($1::bytea[], $2::xid[]) orphan(key, writer), LATERAL (SELECT FROM {meta}.row_version v
			WHERE v.key = orphan.key AND v.xmin = orphan.writer FOR UPDATE SKIP LOCKED) locked))`), keys, orphanWriterIDs)
	return err
}
