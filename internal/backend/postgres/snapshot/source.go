package snapshot

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

var errScanLimit = errors.New("the scan has reached its byte limit")

// Scan implements change.Source.
func (r *ViewReader) Scan(ctx context.Context, scan *change.Scan, receive func([]change.Row) error) (change.ScanResult, error) {
	return r.scan(ctx, scan, nil, receive)
}

// Export is Scan of the main table, for a store that need not be the owner.
// It returns NotReady for a range that is not copied.
func (r *ViewReader) Export(ctx context.Context, scan *change.Scan, receive func([]change.Row) error) (change.ScanResult, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := &exportWatchdog{store: r.store}
	go func() { cancel(watchdog.waitForFailure(ctx)) }()
	result, err := r.scan(ctx, scan, watchdog, func(rows []change.Row) error {
		watchdog.progress.Add(1)
		defer watchdog.progress.Add(1)
		return receive(rows)
	})
	if cause := context.Cause(ctx); err != nil && failure.Is(cause, failure.Unavailable) {
		err = cause
	}
	return result, err
}

// scan is Export with a watchdog, and Scan without one.
func (r *ViewReader) scan(
	ctx context.Context, scan *change.Scan, watchdog *exportWatchdog, receive func([]change.Row) error,
) (result change.ScanResult, err error) {
	ownerOnly := watchdog == nil
	const pageBytes = 256 << 10
	var page []change.Row
	var receiveErr error
	arena, byteCount := make([]byte, 0, pageBytes), 0
	flush := func() error {
		if len(page) > 0 {
			receiveErr = receive(page)
		}
		page, arena = page[:0], arena[:0]
		return receiveErr
	}
	result.Range = scan.Range
	purpose, keyRange := readForCopy, scan.Range
	if !ownerOnly {
		purpose = readForExport
		keyRange, _ = keyRange.Intersect(meta.GetKeyRange(r.store.Group, 0))
	}
	result.Snapshots, err = r.read(ctx, purpose, readScope{keyRange: &keyRange}, func(v *view) error {
		if watchdog != nil && v.Binding != nil {
			watchdog.watchSession(v.connection)
			defer watchdog.session.Store(nil)
			if _, err := v.connection.Exec(ctx, r.store.Expand(markExportSession), meta.ExportLock); err != nil {
				return err
			}
			if err := v.checkShownColumns(scan.Columns); err != nil {
				return failure.New(failure.NotReady, "%s: %v", r.store.Name, err)
			}
		}
		if err := v.listSnapshots(scan.Shards, ownerOnly); err != nil {
			return err
		}
		if result.HistoryID, err = v.readHistoryID(ctx, scan); err != nil {
			return err
		}
		for _, snapshot := range v.snapshots {
			isBehind := slices.ContainsFunc(v.state.Rows, func(row meta.StateRow) bool { return row.Ownership.Shard == snapshot.Shard && row.Shown.Epoch != 0 })
			if err := r.store.Confirmation.CheckCaughtUp(snapshot.Shard,
				slices.Contains(v.state.UnconfirmedShards, snapshot.Shard), isBehind); err != nil {
				return err
			}
			if !v.state.FindShard(snapshot.Shard).Copied.Covers(keyRange) {
				return failure.New(failure.NotReady, "the range of shard %d is not copied yet", snapshot.Shard)
			}
		}
		if !ownerOnly && v.Binding != nil && v.ScanVersions != "" {
			if err := r.heldRows.CheckRange(ctx, v.connection, scan.Shards, keyRange); err != nil {
				return err
			}
		}
		err := v.visitRange(ctx, keyRange, func(row *change.Row) error {
			if scan.MaxBytes > 0 && byteCount >= scan.MaxBytes {
				result.Range.End = bytes.Clone(row.Key)
				return errScanLimit
			}
			size := len(row.Key) + len(row.Value)
			if byteCount += size; len(arena)+size > pageBytes && flush() != nil {
				return errScanLimit
			}
			start, middle := len(arena), len(arena)+len(row.Key)
			arena = append(append(arena, row.Key...), row.Value...)
			page = append(page, change.Row{Shard: row.Shard, Key: arena[start:middle], Value: arena[middle:], Version: row.Version})
			return nil
		})
		if errors.Is(err, errScanLimit) {
			return nil
		}
		return err
	})
	if err == nil {
		err = flush()
	}
	return result, err
}

// readHistoryID returns the change.ScanResult.HistoryID of v.snapshots.
func (v *view) readHistoryID(ctx context.Context, scan *change.Scan) (_ uint64, err error) {
	var salt uint64
	if isUninstalled := v.Binding != nil && v.ScanVersions == ""; isUninstalled {
		const query = "SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::int8"
		err = v.connection.QueryRow(ctx, query).Scan(&salt)
		salt += uint64(v.Table.OID)
	}
	// The revision does not change when a sink is repaired, so a new epoch may stem from a recovery.
	for _, snapshot := range v.snapshots {
		salt += uint64(snapshot.Low.Epoch)
	}
	return v.state.ComputeHistoryID(scan, v.snapshots, salt), err
}

// ReadRows implements change.Source. The patch has a snapshot for each shard of keys, or for all shards if there are no keys.
func (r *ViewReader) ReadRows(ctx context.Context, keys [][]byte) (_ *change.Patch, err error) {
	patch := &change.Patch{}
	patch.Snapshots, err = r.read(ctx, readForCopy, readScope{keys: keys}, func(v *view) (err error) {
		if err = v.listSnapshots(v.listShards(keys), true); err == nil {
			patch.Rows, err = v.readKeys(ctx, keys)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return patch, nil
}

// listShards returns the sorted shards of keys.
func (v *view) listShards(keys [][]byte) []int {
	shards := make([]int, len(keys))
	for i, key := range keys {
		shards[i] = v.computeShard(key)
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// ScanReceipts implements change.Source. Only the row API writes receipts, and always with a marker, so the state's Head bounds them.
func (r *ViewReader) ScanReceipts(ctx context.Context, shards []int, receive func(*change.ReceiptPage) error) error {
	s := r.store
	const pageLength = 16384
	page := &change.ReceiptPage{}
	_, err := r.read(ctx, readForMetadata, readScope{}, func(v *view) (err error) {
		if page.Snapshots, err = v.state.ListSnapshots(shards, true); err != nil || v.SelectReceipts == "" {
			return err
		}
		if len(shards) == 0 {
			shards = s.Shards
		}
		rows, _ := v.connection.Query(ctx, s.Expand("SELECT "+meta.ReceiptColumns+" FROM {meta}.receipt WHERE shard = ANY($1)"), shards)
		return meta.ScanReceipts(rows, func(receipt change.Receipt) (err error) {
			if page.Receipts = append(page.Receipts, receipt); len(page.Receipts) == pageLength {
				err, page.Receipts = receive(page), page.Receipts[:0]
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	page.IsLast = true
	return receive(page)
}

// primary is the one replica that is read back. Standbys are the server's own concern.
type primary struct {
	store *meta.Store
	views *ViewReader
	// usesStoredHashes takes the fingerprints' hashes from storedHashes.
	usesStoredHashes bool
}

// ListReplicas implements change.Sink.
func (r *ViewReader) ListReplicas() []change.Replica {
	return []change.Replica{primary{store: r.store, views: r}}
}

func (primary) Name() string { return "primary" }

// CompareStored implements change.ServerHashedReplica.
func (p primary) CompareStored(
	ctx context.Context, comparison *change.Comparison, emit func([]change.Fingerprint) error,
) (change.ComparisonResult, error) {
	p.usesStoredHashes = true
	return p.Compare(ctx, comparison, emit)
}

func (p primary) Compare(ctx context.Context, comparison *change.Comparison, emit func([]change.Fingerprint) error) (change.ComparisonResult, error) {
	if err := p.store.States.WaitUntilPassed(ctx, comparison.After); err != nil {
		return change.ComparisonResult{}, err
	}
	if err := p.views.heldRows.WaitForTransientHolds(ctx, comparison.Keys); err != nil {
		return change.ComparisonResult{}, err
	}
	differ := change.NewDiffer(comparison, emit)
	latest := p.store.Options.Schema.GetLatest()
	var projection []byte
	var hashes *storedHashes
	add := func(row *change.Row) (err error) {
		if row.Deleted || !differ.Includes(row.Shard) {
			return nil
		}
		fingerprint := change.Fingerprint{Shard: row.Shard, Key: row.Key, Version: row.Version}
		if fingerprint.Hash, err = hashes.takeHash(row); err != nil {
			return err
		}
		if comparison.WithProjection && p.store.Group.FindTable(row.Key) == 0 {
			projection = latest.AppendProjection(projection[:0], row.Value)
			fingerprint.ProjectedHash = change.HashRow(row.Key, projection)
		}
		return differ.Add(fingerprint)
	}
	scope := readScope{keys: comparison.Keys}
	if len(comparison.Keys) == 0 && len(comparison.Expected) > 0 {
		scope.keyRange = &comparison.Range
	}
	snapshots, err := p.views.read(ctx, readForComparison, scope, func(v *view) error {
		if len(comparison.Expected) == 0 {
			return nil
		}
		if err := v.listSnapshots(comparison.ListShards(), false); err != nil {
			return err
		}
		var err error
		if p.usesStoredHashes {
			if hashes, err = openStoredHashes(ctx, v, comparison, latest); err != nil {
				return err
			}
			v.hashes = hashes
		}
		if len(comparison.Keys) == 0 {
			return v.visitRange(ctx, comparison.Range, add)
		}
		rows, err := v.readKeys(ctx, comparison.Keys)
		for i := 0; err == nil && i < len(rows); i++ {
			err = add(&rows[i])
		}
		return err
	})
	if err == nil {
		err = hashes.requireAllTaken()
	}
	if err != nil {
		return change.ComparisonResult{}, err
	}
	return differ.Finish(snapshots)
}
