package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// KeyRange is the encoded keys from Start up to but excluding End. The zero value is the whole table.
type KeyRange = change.KeyRange

// ExportOptions selects the rows of an Export.
type ExportOptions struct {
	From Copy
	// Shards is empty for all shards.
	Shards []int
	Range  KeyRange
	// Replica, if set, names the only node to read from. It must hold every selected shard.
	Replica string
}

// Position says which changes of a shard an export reflects: all through Low, and none above High.
type Position struct {
	Shard int     `json:"shard"`
	Low   Version `json:"low"`
	High  Version `json:"high"`
}

// ExportResult describes a finished Export.
type ExportResult struct {
	RowCount int64 `json:"row_count"`
	// Positions is sorted by shard.
	Positions []Position `json:"positions"`
	// LagSeconds is the highest lag of the exported stores at their snapshots, or 0 if that is under about 2 s.
	LagSeconds float64 `json:"lag_seconds"`
}

// Export streams the live rows of a copy to visit, in pages that are valid until
// it returns. It reads one store after another, each in key order from one
// snapshot. If a replica fails, it resumes on another after the last row, and the
// Positions then span both snapshots. It returns ErrUnavailable if the store may have lost
// writes between the two, and a visited row has changed. An error from visit is returned unchanged.
// It returns ErrNotReady if a store lacks a column of the Schema because of a migration, or a row has a value in a later one.
func (c *Client) Export(ctx context.Context, options ExportOptions, visit func(page []EncodedRow) error) (ExportResult, error) {
	var result ExportResult
	shardsByGroup := map[uint32][]int{}
	var groups []uint32
	for _, shard := range options.Shards {
		if shard < 0 || shard >= c.ShardCount() {
			return result, fmt.Errorf("%w: shard %d is outside 0 to %d", ErrInvalid, shard, c.ShardCount()-1)
		}
	}
	for shard := range c.ShardCount() {
		if len(options.Shards) > 0 && !slices.Contains(options.Shards, shard) {
			continue
		}
		group, err := c.findGroup(options.From, shard)
		if err != nil {
			return result, err
		}
		if shardsByGroup[group] = append(shardsByGroup[group], shard); len(shardsByGroup[group]) == 1 {
			groups = append(groups, group)
		}
	}
	scan := change.Scan{Range: options.Range}
	scan.Columns = c.schema.ListShownColumns(options.From == Search)
	for _, group := range groups {
		scan.Shards = shardsByGroup[group]
		export := groupExport{client: c, from: options.From, group: group, replica: options.Replica, visit: visit}
		snapshots, err := export.scanRange(ctx, scan)
		if result.RowCount += export.rowCount; err != nil {
			return result, err
		}
		result.LagSeconds = max(result.LagSeconds, export.lag.Seconds())
		for _, snapshot := range snapshots {
			result.Positions = append(result.Positions, Position{
				Shard: snapshot.Shard, Low: newOrderedVersion(snapshot.Low), High: newOrderedVersion(snapshot.High),
			})
		}
	}
	slices.SortFunc(result.Positions, func(a, b Position) int { return a.Shard - b.Shard })
	return result, nil
}

// ListReplicas returns the names of the nodes that hold shard in a copy.
func (c *Client) ListReplicas(from Copy, shard int) ([]string, error) {
	group, err := c.findGroup(from, shard)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, replica := range c.router.Replicas(group) {
		names = append(names, replica.Name)
	}
	return names, nil
}

// groupExport is the part of an Export that one replication group serves.
type groupExport struct {
	client   *Client
	from     Copy
	group    uint32
	replica  string
	visit    func([]EncodedRow) error
	visitErr error
	page     change.RowPage
	rows     []EncodedRow
	rowCount int64
	lag      time.Duration
	// visited has the rows passed to visit until lastProgress, and interrupted those before the last scan.
	visited, interrupted exportPrefix
	lastProgress         time.Time
}

var errStopped = errors.New("the export was stopped")

func (e *groupExport) scanRange(ctx context.Context, scan change.Scan) ([]change.Snapshot, error) {
	// An interrupted scan does not report its snapshot, so a scan of at most one row first finds a lower bound.
	probe := scan
	probe.Range.End = append(slices.Clone(scan.Range.Start), 0)
	before, err := e.scanWithRetries(ctx, probe, func([]byte) error { return nil })
	if err != nil {
		return nil, err
	}
	e.lag, _ = e.client.lags.getLag(ctx, e.client.router, e.group, routing.FormatGroup(e.group))
	after, err := e.scanWithRetries(ctx, scan, e.receivePage)
	if err != nil || e.interrupted.lastKey == nil {
		return after.Snapshots, err
	}
	return e.joinSnapshots(ctx, scan, before, after)
}

// scanWithRetries retries until the client's timeout has passed without progress.
func (e *groupExport) scanWithRetries(ctx context.Context, scan change.Scan, receive func([]byte) error) (result change.ScanResult, err error) {
	router, pinnedAddress := e.client.router, ""
	if e.replica != "" {
		replicas := router.Replicas(e.group)
		index := slices.IndexFunc(replicas, func(replica routing.Replica) bool { return replica.Name == e.replica })
		if index < 0 {
			return result, fmt.Errorf("%w: node %q is not a replica of %s", ErrInvalid, e.replica, routing.FormatGroup(e.group))
		}
		pinnedAddress = replicas[index].Address
	}
	e.lastProgress = time.Now()
	var body []byte
	var lastErr error
	_, err = router.Retry(ctx, e.group, func(address string) error {
		if pinnedAddress != "" {
			address = pinnedAddress
		}
		if e.visited.lastKey != nil {
			scan.Range.Start, e.interrupted = e.visited.getEnd(), e.visited
		}
		body, lastErr = router.Pool().Stream(ctx, address, e.group, change.MethodExport, wire.Marshal(&scan), receive)
		if e.visitErr != nil || (lastErr != nil && time.Since(e.lastProgress) > e.client.timeout) {
			return errStopped
		}
		return lastErr
	})
	switch {
	case e.visitErr != nil:
		return result, e.visitErr
	case errors.Is(err, errStopped):
		return result, classifyReadError(ctx, lastErr)
	case err != nil:
		return result, classifyReadError(ctx, err)
	}
	return result, wire.Unmarshal(body, &result)
}

func (e *groupExport) receivePage(body []byte) error {
	if err := wire.Unmarshal(body, &e.page); err != nil {
		return failure.New(failure.Internal, "decode a page of %s: %v", routing.FormatGroup(e.group), err)
	}
	rows := e.rows[:0]
	for _, row := range e.page.Rows {
		if e.client.schema.HasUnknownColumn(row.Value) {
			e.visitErr = fmt.Errorf("%w: row %s has a value in a column that a migration has added since Connect",
				ErrNotReady, e.client.schema.FormatKey(row.Key))
			return e.visitErr
		}
		version := e.client.convertVersion(e.from, change.ETag{Version: row.Version})
		rows = append(rows, EncodedRow{Shard: row.Shard, Key: row.Key, Value: row.Value, Version: version})
	}
	e.rows = rows
	if len(rows) == 0 {
		return nil
	}
	e.visited.addRows(rows)
	e.rowCount += int64(len(rows))
	e.visitErr = e.visit(rows)
	e.lastProgress = time.Now()
	return e.visitErr
}
