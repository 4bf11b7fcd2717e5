package clienttest

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/tablesplit/tablesplit/internal/backend/rowapi"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/query"
)

// exportPageRowCount is small, so that a test can interrupt an export.
const exportPageRowCount = 4

type receiptKey struct {
	shard   int
	session [16]byte
}

// checkOwner returns the shard of key. The caller holds the mutex.
func (c *Cluster) checkOwner(group uint32, key []byte) (int, error) {
	shard := c.Schema.ComputeShard(key, len(c.epochs))
	if routing.LogGroup(change.OwnerLog(shard, c.epochs[shard])) != group {
		return shard, &failure.Error{Code: failure.WrongOwner, Message: "not the owner", Epoch: c.epochs[shard]}
	}
	return shard, nil
}

// findReceipt returns the result of a request that was already applied.
func (c *Cluster) findReceipt(shard int, request change.RequestID) (result change.WriteResult, isRetry bool, err error) {
	if receipt, exists := c.receipts[receiptKey{shard, request.Session}]; exists {
		isRetry, err = receipt.CheckRetry(request)
		result = receipt.Result
	}
	return result, isRetry, err
}

func (c *Cluster) applyWrite(shard int, write change.Write) (_ change.WriteResult, err error) {
	record, err := rowapi.EvaluateWrite(c.Schema, &write, c.rows[string(write.Key)], nil)
	if err = cmp.Or(rowapi.ValidateWrite(c.Schema, &write), err); err != nil {
		return change.WriteResult{}, err
	}
	version := change.Version{Epoch: c.epochs[shard], Position: c.position + 1}
	result := change.WriteResult{Outcome: record.Outcome, Version: version}
	switch record.Kind {
	case change.RecordDelete:
		delete(c.rows, string(write.Key))
	case change.RecordPut:
		key, value := bytes.Clone(write.Key), bytes.Clone(record.Value)
		c.rows[string(key)] = change.Row{Shard: shard, Key: key, Value: value, Version: version}
	}
	c.position++
	c.receipts[receiptKey{shard, write.Request.Session}] = change.Receipt{Request: write.Request, Result: result}
	return result, nil
}

func (c *Cluster) serveWrite(call *Call) ([]byte, error) {
	var write change.Write
	if err := wire.Unmarshal(call.Body, &write); err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	shard, err := c.checkOwner(call.Group, write.Key)
	if receipt := c.receipts[receiptKey{shard, write.Attempt.Session}]; err == nil && !write.Attempt.IsZero() {
		err = receipt.CheckAttempt(write.Attempt)
	}
	if err != nil {
		return nil, err
	}
	result, isRetry, err := c.findReceipt(shard, write.Request)
	if !isRetry && err == nil {
		result, err = c.applyWrite(shard, write)
	}
	return wire.Marshal(&result), err
}

func (c *Cluster) serveWriteBatch(call *Call) ([]byte, error) {
	var batch change.WriteBatch
	if err := wire.Unmarshal(call.Body, &batch); err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var newRows []change.Row
	for _, row := range batch.Rows {
		var err error
		if row.Shard, err = c.checkOwner(call.Group, row.Key); err != nil {
			return nil, err
		}
		if _, isRetry, err := c.findReceipt(row.Shard, batch.Request); err != nil {
			return nil, err
		} else if !isRetry {
			newRows = append(newRows, row)
		}
	}
	for _, row := range newRows {
		if _, err := c.applyWrite(row.Shard, change.Write{Request: batch.Request, Operation: change.OperationPut, Key: row.Key, Value: row.Value}); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// projectRow returns row as group stores it.
func (c *Cluster) projectRow(group uint32, row change.Row) change.Row {
	if routing.IsSearchGroup(group) {
		row.Value = c.Schema.AppendProjection(nil, row.Value)
	}
	return row
}

func (c *Cluster) serveRead(call *Call) ([]byte, error) {
	var read change.Read
	if err := wire.Unmarshal(call.Body, &read); err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, err := c.checkOwner(call.Group, read.Key); err != nil && read.OwnerOnly {
		return nil, err
	}
	row := c.projectRow(call.Group, c.rows[string(read.Key)])
	return wire.Marshal(&change.ReadResult{Version: row.Version, Value: row.Value}), nil
}

// scanRows returns the rows of a scan in key order.
func (c *Cluster) scanRows(group uint32, scan change.Scan) (rows []change.Row, result change.ScanResult) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range slices.Sorted(maps.Keys(c.rows)) {
		if row := c.rows[key]; scan.Range.Contains(row.Key) && (len(scan.Shards) == 0 || slices.Contains(scan.Shards, row.Shard)) {
			rows = append(rows, c.projectRow(group, row))
		}
	}
	for _, shard := range scan.Shards {
		version := change.Version{Epoch: c.epochs[shard], Position: c.position}
		result.Snapshots = append(result.Snapshots, change.Snapshot{Shard: shard, Low: version, High: version})
	}
	return rows, result
}

func (c *Cluster) serveExport(call *Call) ([]byte, error) {
	var scan change.Scan
	if err := wire.Unmarshal(call.Body, &scan); err != nil {
		return nil, err
	}
	rows, result := c.scanRows(call.Group, scan)
	for page := range slices.Chunk(rows, exportPageRowCount) {
		if err := call.Send(wire.Marshal(&change.RowPage{Rows: page})); err != nil {
			return nil, err
		}
	}
	return wire.Marshal(&result), nil
}

// serveQuery returns the first rows in key order and counts the facets. It ignores the conditions.
func (c *Cluster) serveQuery(call *Call) (_ []byte, err error) {
	var request query.Query
	if err := wire.Unmarshal(call.Body, &request); err != nil {
		return nil, err
	}
	rows, _ := c.scanRows(call.Group, change.Scan{})
	result, counters := query.Result{Total: int64(len(rows)), HasMore: len(rows) > request.Limit, IsComplete: true}, request.NewFacetCounters(c.Schema)
	for _, row := range rows {
		cells, err := c.Schema.DecodeCells(nil, row.Key, row.Value)
		if err != nil {
			return nil, err
		}
		for index, column := range request.Facets {
			counters[index].Add(cells[column], 1)
		}
		if len(result.Hits) < request.Limit {
			result.Hits = append(result.Hits, query.Hit{Position: query.Position{Key: row.Key}, Value: row.Value, Version: row.Version})
		}
	}
	result.Facets, err = query.ListFacets(counters)
	return wire.Marshal(&result), err
}
