package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// view is one snapshot of a store's state and rows.
type view struct {
	*binding
	store      *Store
	connection *pgx.Conn
	state      *storedState
	// snapshots is set by listSnapshots. Its versions are final when read has returned.
	snapshots []change.Snapshot
	purpose   readPurpose
	// visiblePosition and displacedPosition are those of the table log_progress.
	visiblePosition, displacedPosition uint64
	isFormat1                          bool
	// usesKeyDirectory means that ranges are read through the keyDirectory.
	usesKeyDirectory bool
}

// readPurpose says what a read needs besides the rows.
type readPurpose int

const (
	// readForMetadata needs nothing.
	readForMetadata readPurpose = iota
	// readForExport needs the rows' versions and the snapshot's bounds, and accepts an estimate of High if there is no reader.
	readForExport
	// readForComparison needs exact bounds.
	readForComparison
	// readForCopy needs exact bounds and the rows' versions.
	readForCopy
)

const viewProgressQuery = `SELECT CASE WHEN has_had_slot THEN visible_position ELSE position END, displaced_position,
	format_version = 1, ` + standbyRequirementColumn + ` FROM {meta}.log_head, {meta}.log_progress, {meta}.store`

// viewReader opens a store's views, on the primary or on a standby.
type viewReader struct {
	store    *Store
	standbys standbyReader
}

// read calls use with a snapshot that is at least as new as the call, and returns the view's snapshots. It does not install the store.
//
// Logged is not visible, so the WAL position says nothing about a snapshot. Low is the visible position that the
// snapshot itself sees, and High is the answer to a probe that was emitted after the snapshot was taken.
func (r *viewReader) read(ctx context.Context, purpose readPurpose, use func(*view) error) ([]change.Snapshot, error) {
	return r.readRange(ctx, purpose, nil, use)
}

// readRange is read for a view that will visit keyRange, unless that is nil.
func (r *viewReader) readRange(
	ctx context.Context, purpose readPurpose, keyRange *change.KeyRange, use func(*view) error,
) ([]change.Snapshot, error) {
	s := r.store
	v, head := &view{store: s, purpose: purpose}, logHead{s, s.pools.sink}
	var err error
	if v.binding, err = s.binder.bind(ctx, s.pools.sink, false); errors.Is(err, errNotInstalled) {
		return r.readUninstalled(ctx, v, use)
	} else if err == nil && purpose != readForMetadata && s.hasLog() {
		err = head.refreshVisiblePosition(ctx, purpose != readForExport)
	}
	// An export may run without the reader, which keeps the directory current.
	if err == nil && keyRange != nil && len(keyRange.Start)+len(keyRange.End) > 0 && purpose != readForExport {
		if v.usesKeyDirectory = s.keys.isKeptFor(v.binding) && !v.HasRangeIndex(); v.usesKeyDirectory {
			err = s.keys.ensureBuilt(ctx, v.binding)
		}
	}
	if err != nil {
		return nil, err
	}
	var high probe
	readSnapshot := func(connection *pgx.Conn, primary *primaryStatus) (err error) {
		if err := v.begin(ctx, connection, primary); err != nil {
			return err
		}
		// Any later position is an upper bound. The earliest spares the sinks a wait.
		if high, err = v.requestHigh(ctx); err != nil {
			return err
		}
		if err := use(v); err != nil || purpose == readForMetadata {
			return err
		}
		// Otherwise the rows of a partition that is attached only briefly could be copied, and never repaired.
		return followPartitions(ctx, s, v.binding)
	}
	if keyRange != nil && !v.usesKeyDirectory {
		err = r.standbys.connect(ctx, readSnapshot)
	} else {
		err = s.pools.connect(ctx, s.pools.sink, func(connection *pgx.Conn) error { return readSnapshot(connection, nil) })
	}
	findHigh := sync.OnceValues(func() (uint64, error) { return head.awaitProbe(ctx, high) })
	for i := 0; i < len(v.snapshots) && err == nil; i++ {
		if snapshot := &v.snapshots[i]; v.state.Owns(v.state.FindShard(snapshot.Shard)) {
			snapshot.Low.Position = v.visiblePosition
			snapshot.High.Position, err = findHigh()
		}
	}
	return v.snapshots, err
}

// begin takes the snapshot, and reads the state from it. primary is nil unless connection is to a standby.
func (v *view) begin(ctx context.Context, connection *pgx.Conn, primary *primaryStatus) error {
	if err := beginLockedRead(ctx, connection, v.Table); err != nil {
		return err
	}
	s, batch, readState := v.store, &pgx.Batch{}, v.readState
	if primary != nil {
		readState = primary.bindIncarnation(s, readState)
	}
	s.binder.queueBindingCheck(batch, v.binding)
	v.connection, v.state = connection, s.states.queueStateRead(batch, readState, s.shards)
	if v.usesKeyDirectory {
		batch.Queue(s.expand("SELECT " + hasKeyDirectory)).
			QueryRow(func(row pgx.Row) error { return row.Scan(&v.usesKeyDirectory) })
	}
	var requirement standbyRequirement
	batch.Queue(s.expand(viewProgressQuery)).QueryRow(func(row pgx.Row) error {
		return row.Scan(&v.visiblePosition, &v.displacedPosition, &v.isFormat1, &requirement)
	})
	if err := connection.SendBatch(ctx, batch).Close(); err != nil {
		return err
	}
	if primary != nil {
		requirement = primary.requirement
	}
	return s.barriers.waitForStandby(ctx, requirement)
}

// requestHigh returns a probe whose answer is the snapshot's High, if the read needs one.
func (v *view) requestHigh(ctx context.Context) (high probe, err error) {
	head := logHead{v.store, v.store.pools.application}
	isOwned := func(shard change.ShardState) bool { return v.state.Owns(&shard) }
	if v.purpose == readForMetadata || !slices.ContainsFunc(v.state.Shards, isOwned) {
		return high, nil
	}
	if v.purpose == readForExport {
		high.position, err = head.markEnd(ctx, probeTimeout)
		return high, err
	}
	status, err := head.readStatus(ctx)
	if err != nil {
		return high, err
	}
	return head.emitProbe(ctx, status)
}

var (
	setLocalTextSettings = pgtable.FormatTextSettings("; SET LOCAL %s = '%s'")
	beginRead            = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL idle_in_transaction_session_timeout = '1min'" +
		setLocalTextSettings
)

// beginLockedRead locks the table before the snapshot is taken, because TRUNCATE or a rewrite empties the table for
// older snapshots.
func beginLockedRead(ctx context.Context, connection *pgx.Conn, table *pgtable.Table) error {
	_, err := connection.Exec(ctx, beginRead+"; LOCK "+table.QuotedName()+" IN ACCESS SHARE MODE")
	return err
}

// readUninstalled lets check and export read the user's table without changing its database.
func (r *viewReader) readUninstalled(ctx context.Context, v *view, use func(*view) error) ([]change.Snapshot, error) {
	s := r.store
	v.state = &storedState{State: s.states.newState()}
	v.visiblePosition = v.state.Head
	if s.options.Log != change.TotalLog {
		err := use(v)
		return v.snapshots, err
	}
	err := s.pools.connect(ctx, s.pools.application, func(connection *pgx.Conn) error {
		mapping, err := s.catalog.loadMapping(ctx, connection)
		if err != nil {
			return err
		}
		if err := beginLockedRead(ctx, connection, mapping.Table); err != nil {
			return err
		}
		// The table can have been altered before the lock was granted.
		if mapping, err = s.catalog.loadMapping(ctx, connection); err != nil {
			return err
		}
		if _, err := connection.Exec(ctx, setLocalTextSettings); err != nil { // loadMapping has reset them.
			return err
		}
		if isInstalled, err := s.catalog.isInstalled(ctx, connection); err != nil {
			return err
		} else if isInstalled {
			return failure.New(failure.Unavailable, "%s was installed during the read", s.name)
		}
		v.connection, v.binding = connection,
			&binding{Mapping: mapping, statements: statements{selectRows: s.binder.buildStatements(mapping).selectRows}}
		return use(v)
	})
	return v.snapshots, err
}

func (v *view) listSnapshots(shards []int, ownerOnly bool) (err error) {
	v.snapshots, err = v.state.ListSnapshots(shards, ownerOnly)
	return err
}

// checkShownColumns also refuses a column that the table has lost in a migration which the schema lacks so far.
func (v *view) checkShownColumns(columns []int) error {
	for index, column := range v.Schema.Columns() {
		if slices.Contains(columns, index) && v.Table.FindColumn(column.Name) == nil {
			return fmt.Errorf("a migration has dropped column %q", column.Name)
		}
	}
	return v.Schema.CheckShownColumns(columns, false)
}

// getLow returns the snapshot's Low for a shard.
func (v *view) getLow(shard *change.ShardState) change.Version {
	if v.state.Owns(shard) {
		return change.Version{Epoch: shard.Epoch, Position: v.visiblePosition}
	}
	return v.state.GetCheckpoint(shard)
}

// readLiveRows finds which of entries are current, unless the read needs no versions.
func (v *view) readLiveRows(ctx context.Context, entries versionMap) (*liveRows, error) {
	if v.purpose == readForComparison || len(entries) == 0 {
		return &liveRows{}, nil
	}
	keys, batch := make([][]byte, 0, len(entries)), &pgx.Batch{}
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		keys = append(keys, []byte(key))
	}
	live, err := v.queueLiveRowRead(batch, keys)
	if err != nil {
		return nil, err
	}
	return live, v.connection.SendBatch(ctx, batch).Close()
}

// completeRow gives a live row its exact value and its version.
func (v *view) completeRow(row *change.Row, versions versionMap, live *liveRows) {
	// Only the built-in store keeps a dropped column's value, which a batch during the migration leaves as a remainder.
	if remainder := versions[string(row.Key)].remainder; remainder != nil && v.store.options.Source == nil {
		row.Value = v.NewCodec().Restore(row.Key, row.Value, remainder)
	}
	switch entry, shard := live.rows[string(row.Key)].entry, v.state.FindShard(row.Shard); {
	case v.purpose == readForComparison:
		row.Version = versions.get(row.Key, true) // It is only displayed.
	case entry.isExact || entry.IsZero():
		row.Version = resolveVersion(entry.Version, v.isFormat1, row.Key, row.Value)
	case !v.isFormat1 && v.state.Owns(shard) && entry.isFromPlainSQL(shard.Epoch):
		row.Version = computeContentVersion(row.Key, row.Value)
	case change.OwnerLog(row.Shard, entry.Epoch) != v.state.Self:
		row.Version = entry.Version // A stream has delivered it.
	default:
		row.Version = v.getLow(shard)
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
	unpacedBytes := 0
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
		live, err := v.readLiveRows(ctx, versions)
		if err != nil {
			return err
		}
		var row change.Row
		err = v.scanRows(ctx, part, func(key, value []byte) error {
			if unpacedBytes += len(key) + len(value); unpacedBytes >= pacingUnitBytes {
				if err := admitBytes(ctx, v.store, v.state.State, unpacedBytes); err != nil {
					return err
				}
				unpacedBytes = 0
			}
			if row.Key, row.Value, row.Shard = key, value, v.store.computeShard(key); !isIncluded[row.Shard] || !part.Contains(key) {
				return nil
			}
			v.completeRow(&row, versions, live)
			return visit(&row)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// scanRows passes at least the rows in keyRange to receive, in key order.
func (v *view) scanRows(ctx context.Context, keyRange change.KeyRange, receive func(key, value []byte) error) error {
	if v.usesKeyDirectory {
		return v.store.keys.visitRows(ctx, v, keyRange, receive)
	}
	writer := &copyWriter{codec: v.NewCodec(), receive: receive}
	query := "COPY (" + v.BuildScanQuery(keyRange.Start, keyRange.End) + ") TO STDOUT (FORMAT binary)"
	if _, err := v.connection.PgConn().CopyTo(ctx, writer, query); err != nil {
		return err
	}
	if !writer.isComplete() {
		return failure.New(failure.Corrupt, "the COPY data of %s is malformed", v.store.name)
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
	live, err := v.readLiveRows(ctx, versions)
	if err != nil {
		return nil, err
	}
	rows := make([]change.Row, 0, len(keys))
	for _, key := range keys {
		value, isLive := values[string(key)]
		row := change.Row{Shard: v.store.computeShard(key), Key: bytes.Clone(key), Value: value, Deleted: !isLive}
		shard := v.state.FindShard(row.Shard)
		if shard == nil {
			continue
		}
		if isLive {
			v.completeRow(&row, versions, live)
		}
		// A patch can replace the version that the stream delivered. A lower one would let an older patch through.
		if entry := live.rows[string(key)].entry; !entry.isExact || entry.Epoch == shard.Epoch && entry.Position <= v.displacedPosition {
			row.Version = v.getLow(shard)
		}
		rows = append(rows, row)
	}
	return rows, nil
}
