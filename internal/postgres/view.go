package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/postgres/pgtable"
)

// view is one snapshot of a store's state and rows.
type view struct {
	*binding
	store      *Store
	connection *pgx.Conn
	state      *storedState
	// snapshots is set by listSnapshots. Its High versions are final when read has returned.
	snapshots []change.Snapshot
}

// read calls use with a snapshot that is at least as new as the call, and returns the view's snapshots. It does not install the store.
//
// Logged is not visible, so the WAL position says nothing about a snapshot. Low is the last marker that the
// snapshot itself sees, and High is a marker written after the snapshot was taken.
func (s *Store) read(ctx context.Context, use func(*view) error) ([]change.Snapshot, error) {
	v := &view{store: s}
	var err error
	if v.binding, err = s.bind(ctx, s.sinkPool, false); errors.Is(err, errNotInstalled) {
		return s.readUninstalled(ctx, use)
	} else if err != nil {
		return nil, err
	}
	err = s.connect(ctx, s.sinkPool, func(connection *pgx.Conn) error {
		if _, err := v.markHead(ctx, connection); err != nil {
			return err
		}
		// TRUNCATE empties the table for older snapshots too, so the lock comes before the snapshot.
		batch := &pgx.Batch{}
		if _, err := connection.Exec(ctx, beginRead+"; LOCK "+v.Table.QuotedName()+" IN ACCESS SHARE MODE"); err != nil {
			return err
		}
		v.connection, v.state = connection, s.queueStateRead(batch, v.readState, s.shards)
		var isMarked bool
		batch.Queue(v.readHead).QueryRow(func(row pgx.Row) error { return row.Scan(nil, &isMarked) })
		var requirement standbyRequirement
		batch.Queue("SELECT " + standbyRequirementColumn).QueryRow(func(row pgx.Row) error { return row.Scan(&requirement) })
		if err := connection.SendBatch(ctx, batch).Close(); err != nil {
			return err
		}
		if err := s.waitForStandby(ctx, requirement); err != nil {
			return err
		}
		if isMarked {
			return use(v)
		}
		// Any later marker is an upper bound. The earliest spares the sinks a wait.
		var high uint64
		err := s.connect(ctx, s.applicationPool, func(other *pgx.Conn) (err error) {
			high, err = v.markHead(ctx, other)
			return err
		})
		if err == nil {
			err = use(v)
		}
		for i := range v.snapshots {
			if snapshot := &v.snapshots[i]; v.state.Owns(v.state.FindShard(snapshot.Shard)) {
				snapshot.High.Position = high
			}
		}
		return err
	})
	return v.snapshots, err
}

const beginRead = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL idle_in_transaction_session_timeout = '1min'"

// readUninstalled lets check and export read the user's table without changing its database.
func (s *Store) readUninstalled(ctx context.Context, use func(*view) error) ([]change.Snapshot, error) {
	v := &view{store: s, state: &storedState{State: s.newState()}}
	if s.options.Log != change.TotalLog {
		err := use(v)
		return v.snapshots, err
	}
	err := s.connect(ctx, s.applicationPool, func(connection *pgx.Conn) error {
		mapping, err := s.loadMapping(ctx, connection)
		if err != nil {
			return err
		}
		if _, err := connection.Exec(ctx, beginRead); err != nil {
			return err
		}
		if isInstalled, err := s.isInstalled(ctx, connection); err != nil {
			return err
		} else if isInstalled {
			return failure.New(failure.Unavailable, "%s was installed during the read", s.name)
		}
		v.connection, v.binding = connection, &binding{Mapping: mapping, statements: statements{selectRows: s.buildStatements(mapping).selectRows}}
		return use(v)
	})
	return v.snapshots, err
}

func (v *view) listSnapshots(shards []int, ownerOnly bool) (err error) {
	v.snapshots, err = v.state.ListSnapshots(shards, ownerOnly)
	return err
}

// completeRow gives a live row what its entry has. The position of a plain SQL change is not known here,
// so it gets Snapshot.Low: no sink has shown a higher version of this content.
func (v *view) completeRow(row *change.Row, versions versionMap) {
	entry, found := versions[string(row.Key)]
	switch {
	case !found:
		row.Version = initialVersion
	case entry.isExact:
		row.Version = entry.Version
	default:
		row.Version = v.state.GetCheckpoint(v.state.FindShard(row.Shard))
	}
	if entry.remainder != nil {
		row.Value = v.NewCodec().Restore(row.Key, row.Value, entry.remainder)
	}
}

// visitRange passes the live rows in keyRange of the shards in v.snapshots to visit, in key order.
func (v *view) visitRange(ctx context.Context, keyRange change.KeyRange, visit func(*change.Row) error) error {
	const maxVersionCount = 1 << 16
	if v.binding == nil {
		return nil
	}
	isIncluded := make([]bool, v.store.options.ShardCount)
	for _, snapshot := range v.snapshots {
		isIncluded[snapshot.Shard] = true
	}
	for part, isLast := keyRange, false; !isLast; part = (change.KeyRange{Start: part.End, End: keyRange.End}) {
		var versions versionMap
		if isLast = true; v.scanVersions != "" {
			batch := &pgx.Batch{}
			start, end := getBounds(part)
			var lastKey *[]byte
			versions, lastKey = queueVersionRead(batch, v.scanVersions, start, end, maxVersionCount)
			if err := v.connection.SendBatch(ctx, batch).Close(); err != nil {
				return err
			}
			if isLast = len(versions) < maxVersionCount; !isLast {
				part.End = *lastKey
			}
		}
		var row change.Row
		writer := &copyWriter{codec: v.NewCodec(), receive: func(key, value []byte) error {
			if row.Key, row.Value, row.Shard = key, value, v.store.computeShard(key); !isIncluded[row.Shard] || !part.Contains(key) {
				return nil
			}
			v.completeRow(&row, versions)
			return visit(&row)
		}}
		query := fmt.Sprintf("COPY (SELECT %s FROM %s WHERE %s ORDER BY %s) TO STDOUT (FORMAT binary)", pgtable.QuoteColumns("", v.ColumnNames),
			v.Table.QuotedName(), v.BuildRangeCondition(part.Start, part.End), v.Table.BuildScanOrder())
		if _, err := v.connection.PgConn().CopyTo(ctx, writer, query); err != nil {
			return err
		}
		if !writer.isComplete() {
			return failure.New(failure.Corrupt, "the COPY data of %s is malformed", v.store.name)
		}
	}
	return nil
}

// readKeys returns a row for each key, or a tombstone with the shard's checkpoint as its version.
func (v *view) readKeys(ctx context.Context, keys [][]byte) ([]change.Row, error) {
	var values map[string][]byte
	var versions versionMap
	if v.binding != nil && len(keys) > 0 {
		batch := &pgx.Batch{}
		var err error
		if values, err = v.queueRowRead(batch, v.selectRows, keys); err != nil {
			return nil, failure.New(failure.Invalid, "%v", err)
		}
		if v.selectVersions != "" {
			versions, _ = queueVersionRead(batch, v.selectVersions, keys)
		}
		if err := v.connection.SendBatch(ctx, batch).Close(); err != nil {
			return nil, err
		}
	}
	rows := make([]change.Row, 0, len(keys))
	for _, key := range keys {
		value, isLive := values[string(key)]
		row := change.Row{Shard: v.store.computeShard(key), Key: bytes.Clone(key), Value: value, Deleted: !isLive}
		shard := v.state.FindShard(row.Shard)
		if shard == nil {
			continue
		}
		if row.Version = v.state.GetCheckpoint(shard); isLive {
			v.completeRow(&row, versions)
		}
		rows = append(rows, row)
	}
	return rows, nil
}
