package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/apply"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// view is one snapshot of a store's state and rows.
type view struct {
	*meta.Binding
	store      *meta.Store
	keys       *keyDirectory
	connection *pgx.Conn
	state      *meta.StoredState
	// snapshots is set by listSnapshots. Its versions are final when read has returned.
	snapshots []change.Snapshot
	purpose   readPurpose
	// tableNumbers has the tables that the view has locked.
	tableNumbers []int
	// visiblePosition and displacedPosition are those of the table log_progress.
	visiblePosition, displacedPosition uint64
	// usesKeyDirectory means that ranges are read through the keyDirectory.
	usesKeyDirectory bool
	// batchVersion is that of the row which the export of a sink is visiting, or zero.
	batchVersion change.Version
	// hashes, unless nil, makes a scan return the server's hashes, and only the columns that their comparison needs.
	hashes *storedHashes
	// omittedBytes is the size of the other columns of the row that such a scan is visiting. The server reads them too.
	omittedBytes int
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
	` + conn.StandbyRequirementColumn + ` FROM {meta}.log_head, {meta}.log_progress, {meta}.store`

// ViewReader opens a store's views, on the primary or on a standby.
type ViewReader struct {
	store    *meta.Store
	heldRows *apply.HeldRowTable
	keys     keyDirectory
	standbys standbyReader
}

// OpenViewReader returns the reader of store without connecting.
func OpenViewReader(store *meta.Store, heldRows *apply.HeldRowTable) (*ViewReader, error) {
	r := &ViewReader{store: store, heldRows: heldRows, keys: keyDirectory{store: store}}
	return r, r.standbys.open(store)
}

// CloseStandbys ends the connections to the standbys.
func (r *ViewReader) CloseStandbys() { r.standbys.close() }

// read calls use with a snapshot that is at least as new as the call, and returns the view's snapshots. It does not install the store.
//
// Logged is not visible, so the WAL position says nothing about a snapshot. Low is the visible position that the
// snapshot itself sees, and High is the answer to a probe that was emitted after the snapshot was taken.
func (r *ViewReader) read(
	ctx context.Context, purpose readPurpose, scope readScope, use func(*view) error,
) ([]change.Snapshot, error) {
	s, keyRange := r.store, scope.keyRange
	v, head := &view{store: s, keys: &r.keys, purpose: purpose}, meta.LogHead{Store: s, Pool: s.Pools.Sink}
	v.tableNumbers = scope.listTables(s.Group)
	var err error
	if v.Binding, err = s.Binder.Bind(ctx, s.Pools.Sink, false); errors.Is(err, meta.ErrNotInstalled) {
		return r.readUninstalled(ctx, v, use)
	} else if err == nil && purpose != readForMetadata && s.HasLog() {
		err = head.RefreshVisiblePosition(ctx, purpose != readForExport)
	}
	// An export may run without the reader, which keeps the directory current.
	if err == nil && keyRange != nil && len(keyRange.Start)+len(keyRange.End) > 0 && purpose != readForExport {
		needsDirectory := func(number int) bool { return needsKeyDirectory(s, v.Tables[number]) }
		if v.usesKeyDirectory = slices.ContainsFunc(v.tableNumbers, needsDirectory); v.usesKeyDirectory {
			err = r.keys.ensureBuilt(ctx, v.Binding)
		}
	}
	if err != nil {
		return nil, err
	}
	var high meta.Probe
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
		return tabledef.FollowPartitions(ctx, s, v.Binding)
	}
	if keyRange != nil && !v.usesKeyDirectory {
		err = meta.RunBulkOperation(ctx, s, func() error { return r.standbys.connect(ctx, readSnapshot) })
	} else {
		err = s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) error { return readSnapshot(connection, nil) })
	}
	findHigh := sync.OnceValues(func() (uint64, error) { return head.AwaitProbe(ctx, high) })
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
	if err := v.beginLockedRead(ctx, connection); err != nil {
		return err
	}
	s, batch, readState := v.store, &pgx.Batch{}, v.ReadState
	if primary != nil {
		readState = primary.bindIncarnation(s, readState)
	}
	for _, number := range v.tableNumbers {
		s.Binder.QueueBindingCheck(batch, v.Tables[number])
	}
	v.connection, v.state = connection, s.States.QueueStateRead(batch, readState, s.Shards)
	if v.usesKeyDirectory {
		batch.Queue(s.Expand("SELECT " + hasKeyDirectory)).
			QueryRow(func(row pgx.Row) error { return row.Scan(&v.usesKeyDirectory) })
	}
	var requirement conn.StandbyRequirement
	batch.Queue(s.Expand(viewProgressQuery)).QueryRow(func(row pgx.Row) error {
		return row.Scan(&v.visiblePosition, &v.displacedPosition, &requirement)
	})
	if err := connection.SendBatch(ctx, batch).Close(); err != nil {
		return err
	}
	if primary != nil {
		requirement = primary.requirement
	}
	return s.Barriers.WaitForStandby(ctx, requirement)
}

// requestHigh returns a probe whose answer is the snapshot's High, if the read needs one.
func (v *view) requestHigh(ctx context.Context) (high meta.Probe, err error) {
	head := meta.LogHead{Store: v.store, Pool: v.store.Pools.Application}
	isOwned := func(shard change.ShardState) bool { return v.state.Owns(&shard) }
	if v.purpose == readForMetadata || !slices.ContainsFunc(v.state.Shards, isOwned) {
		return high, nil
	}
	if v.purpose == readForExport {
		high.Position, err = head.MarkEnd(ctx, meta.ProbeTimeout)
		return high, err
	}
	status, err := head.ReadStatus(ctx)
	if err != nil {
		return high, err
	}
	return head.EmitProbe(ctx, status)
}

var (
	setLocalTextSettings = pgtable.FormatTextSettings("; SET LOCAL %s = '%s'")
	BeginRead            = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL idle_in_transaction_session_timeout = '1min'" +
		setLocalTextSettings
)

// beginLockedRead locks the tables before the snapshot is taken, because TRUNCATE or a rewrite empties a table for
// older snapshots.
func (v *view) beginLockedRead(ctx context.Context, connection *pgx.Conn) error {
	names := make([]string, len(v.tableNumbers))
	for i, number := range v.tableNumbers {
		names[i] = pgtable.Quote(v.store.Options.SchemaName, v.store.Group.Tables[number].Name)
	}
	_, err := connection.Exec(ctx, BeginRead+"; LOCK "+strings.Join(names, ", ")+" IN ACCESS SHARE MODE")
	return err
}

// readUninstalled lets check and export read the user's table without changing its database.
func (r *ViewReader) readUninstalled(ctx context.Context, v *view, use func(*view) error) ([]change.Snapshot, error) {
	s := r.store
	v.state = &meta.StoredState{State: s.States.NewState()}
	v.visiblePosition = v.state.Head
	if s.Options.Log != change.TotalLog {
		err := use(v)
		return v.snapshots, err
	}
	err := s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) error {
		if err := v.bindUninstalled(ctx, connection); err != nil {
			return err
		}
		if err := v.beginLockedRead(ctx, connection); err != nil {
			return err
		}
		// The table can have been altered before the lock was granted.
		if err := v.bindUninstalled(ctx, connection); err != nil {
			return err
		}
		if _, err := connection.Exec(ctx, setLocalTextSettings); err != nil { // LoadMapping has reset them.
			return err
		}
		if isInstalled, err := s.Catalog.IsInstalled(ctx, connection); err != nil {
			return err
		} else if isInstalled {
			return failure.New(failure.Unavailable, "%s was installed during the read", s.Name)
		}
		v.connection = connection
		return use(v)
	})
	return v.snapshots, err
}

// bindUninstalled gives v a binding of the tables in its scope that has no statement on the metadata.
func (v *view) bindUninstalled(ctx context.Context, connection *pgx.Conn) error {
	s := v.store
	buildStatements := func(mapping *pgtable.Mapping) meta.Statements {
		return meta.Statements{SelectRows: s.Binder.BuildStatements(mapping).SelectRows}
	}
	mapping, err := s.Catalog.LoadMapping(ctx, connection)
	if err != nil {
		return err
	}
	v.Binding = s.NewGroupBinding(&meta.Binding{Mapping: mapping, Statements: buildStatements(mapping)})
	for _, number := range v.tableNumbers {
		if number == 0 {
			continue
		}
		if mapping, err = s.Catalog.LoadMemberMapping(ctx, connection, number); err != nil {
			return err
		}
		v.AddMember(number, mapping, buildStatements(mapping))
	}
	return nil
}

// computeShard also works in a shard that is not installed, and so has no rows.
func (v *view) computeShard(key []byte) int {
	if v.Binding == nil {
		return v.store.ComputeShard(key)
	}
	return v.ComputeShard(key)
}

func (v *view) listSnapshots(shards []int, ownerOnly bool) (err error) {
	v.snapshots, err = v.state.ListSnapshots(shards, ownerOnly)
	return err
}

// checkShownColumns also refuses a column that the table has lost or gained in a migration which the schema lacks so far.
func (v *view) checkShownColumns(columns []int) error {
	if names := v.ListUnmappedColumns(); len(names) > 0 {
		return fmt.Errorf("the table has the new column %q, which an export has only after tablesplit migrate", names[0])
	}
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
func (v *view) readLiveRows(ctx context.Context, entries meta.VersionMap) (*meta.LiveRows, error) {
	if v.purpose == readForComparison || len(entries) == 0 {
		return &meta.LiveRows{}, nil
	}
	keys, batch := make([][]byte, 0, len(entries)), &pgx.Batch{}
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		keys = append(keys, []byte(key))
	}
	live, err := v.QueueLiveRowRead(batch, keys)
	if err != nil {
		return nil, err
	}
	return live, v.connection.SendBatch(ctx, batch).Close()
}

// completeRow gives a live row its exact value and its version.
func (v *view) completeRow(row *change.Row, versions meta.VersionMap, live *meta.LiveRows) {
	// Only the built-in store keeps a dropped column's value, which a batch during the migration leaves as a remainder.
	if remainder := versions[string(row.Key)].Remainder; remainder != nil && v.store.Options.Source == nil {
		row.Value = v.NewCodec().Restore(row.Key, row.Value, remainder)
	}
	switch entry, shard := live.Rows[string(row.Key)].GetCurrentEntry(), v.state.FindShard(row.Shard); {
	case v.purpose == readForComparison:
		row.Version = versions.Get(row.Key, true) // It is only displayed.
	case entry.IsZero() && v.batchVersion.Epoch == shard.Epoch && !v.state.Owns(shard):
		row.Version = v.batchVersion
	case entry.IsExact || entry.IsZero():
		row.Version = meta.ResolveVersion(entry.Version, row.Key, row.Value)
	case v.state.Owns(shard) && entry.IsFromPlainSQL(shard.Epoch):
		row.Version = meta.ComputeContentVersion(row.Key, row.Value)
	case change.OwnerLog(row.Shard, entry.Epoch) != v.state.Self:
		row.Version = entry.Version // A stream has delivered it.
	default:
		row.Version = v.getLow(shard)
	}
}

// visitRange passes the live rows in keyRange of the shards in v.snapshots to visit, in key order.
func (v *view) visitRange(ctx context.Context, keyRange change.KeyRange, visit func(*change.Row) error) error {
	if v.Binding == nil {
		return nil
	}
	return v.visitTables(keyRange, func(table *view, part change.KeyRange) error {
		return table.visitTableRange(ctx, part, visit)
	})
}

// visitTableRange is visitRange for a range within the view's own table.
func (v *view) visitTableRange(ctx context.Context, keyRange change.KeyRange, visit func(*change.Row) error) error {
	const maxVersionCount = 1 << 16
	isIncluded := make([]bool, v.store.Options.ShardCount)
	for _, snapshot := range v.snapshots {
		isIncluded[snapshot.Shard] = true
	}
	unpacedBytes := 0
	for part, isLast := keyRange, false; !isLast; part = (change.KeyRange{Start: part.End, End: keyRange.End}) {
		var versions meta.VersionMap
		if isLast = true; v.ScanVersions != "" {
			batch := &pgx.Batch{}
			start, end := meta.GetBounds(part)
			var lastKey *[]byte
			versions, lastKey = meta.QueueVersionRead(batch, v.ScanVersions, start, end, maxVersionCount)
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
			if unpacedBytes += len(key) + len(value) + v.omittedBytes; unpacedBytes >= meta.PacingUnitBytes {
				if err := meta.AdmitBytes(ctx, v.store, v.state.State, unpacedBytes); err != nil {
					return err
				}
				unpacedBytes = 0
			}
			row.Key, row.Value, row.Shard = key, value, v.ComputeShard(key)
			if !isIncluded[row.Shard] || !part.Contains(key) {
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
		return v.keys.visitRows(ctx, v, keyRange, receive)
	}
	writer := &copyWriter{codec: v.NewCodec(), receive: receive}
	query := v.BuildScanQuery(v.buildSelectList(writer), keyRange.Start, keyRange.End)
	if _, err := v.connection.PgConn().CopyTo(ctx, writer, "COPY ("+query+") TO STDOUT (FORMAT binary)"); err != nil {
		return err
	}
	if !writer.isComplete() {
		return failure.New(failure.Corrupt, "the COPY data of %s is malformed", v.store.Name)
	}
	return nil
}

// readKeys returns a row for each of the sorted keys, or a tombstone with the shard's checkpoint as its version.
func (v *view) readKeys(ctx context.Context, keys [][]byte) (rows []change.Row, err error) {
	if v.Binding == nil {
		return v.readTableKeys(ctx, keys)
	}
	for table, tableKeys := range v.PartitionKeysByTable(keys) {
		tableRows, err := v.selectTable(table).readTableKeys(ctx, tableKeys)
		if err != nil {
			return nil, err
		}
		rows = append(rows, tableRows...)
	}
	if v.store.Group.HasMembers() {
		slices.SortFunc(rows, func(a, b change.Row) int { return bytes.Compare(a.Key, b.Key) })
	}
	return rows, nil
}

// readTableKeys is readKeys for keys of the view's own table.
func (v *view) readTableKeys(ctx context.Context, keys [][]byte) ([]change.Row, error) {
	var values map[string][]byte
	var versions meta.VersionMap
	if v.Binding != nil && len(keys) > 0 {
		batch := &pgx.Batch{}
		var err error
		if values, err = v.QueueRowRead(batch, v.SelectRows, keys); err != nil {
			return nil, failure.New(failure.Invalid, "%v", err)
		}
		if v.SelectVersions != "" {
			versions, _ = meta.QueueVersionRead(batch, v.SelectVersions, keys)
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
		row := change.Row{Shard: v.computeShard(key), Key: bytes.Clone(key), Value: value, Deleted: !isLive}
		shard := v.state.FindShard(row.Shard)
		if shard == nil {
			continue
		}
		if isLive {
			v.completeRow(&row, versions, live)
		}
		// A patch can replace the version that the stream delivered. A lower one would let an older patch through.
		if entry := live.Rows[string(key)].GetCurrentEntry(); !entry.IsExact || entry.Epoch == shard.Epoch && entry.Position <= v.displacedPosition {
			row.Version = v.getLow(shard)
		}
		rows = append(rows, row)
	}
	return rows, nil
}
