package opensearch

import (
	"context"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/query"
)

const (
	// readTimeout bounds the wait for a batch whose writer has died. A read outlives its caller and attemptTimeout,
	// because the transport avoids a silent node only after that.
	readTimeout = attemptTimeout + 5*time.Second
)

func (c *Client) findPartition(group uint32) (*Partition, error) {
	if !routing.IsSearchGroup(group) || routing.GetPartition(group) >= len(c.partitions) {
		return nil, failure.New(failure.Invalid, "%s is not a partition of the search index", routing.FormatGroup(group))
	}
	return c.partitions[routing.GetPartition(group)], nil
}

// Register serves the applications' searches, reads and exports of every partition.
func (c *Client) Register(server *rpc.Server) {
	registrar := server.ForGroups(routing.IsSearchGroup)
	registrar.Handle(query.MethodQuery, rpc.RightRead, c.handleQuery)
	registrar.Handle(change.MethodRead, rpc.RightRead, c.handleRead)
	registrar.HandleStream(change.MethodExport, rpc.RightRead, c.handleExport)
}

func (c *Client) decodeRequest(request rpc.Request, message wire.Message) (*Partition, error) {
	if err := wire.Unmarshal(request.Body, message); err != nil {
		return nil, err
	}
	return c.findPartition(request.Group)
}

func (c *Client) handleQuery(ctx context.Context, request rpc.Request) ([]byte, error) {
	var q query.Query
	partition, err := c.decodeRequest(request, &q)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), readTimeout)
	defer cancel()
	result, err := partition.Search(ctx, &q)
	if err != nil {
		return nil, err
	}
	return wire.Marshal(result), nil
}

func (c *Client) handleRead(ctx context.Context, request rpc.Request) ([]byte, error) {
	var read change.Read
	partition, err := c.decodeRequest(request, &read)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), readTimeout)
	defer cancel()
	result, err := partition.Read(ctx, &read)
	return wire.Marshal(&result), err
}

func (c *Client) handleExport(ctx context.Context, request rpc.Request, send func([]byte) error) ([]byte, error) {
	var scan change.Scan
	partition, err := c.decodeRequest(request, &scan)
	if err != nil {
		return nil, err
	}
	result, err := partition.Export(ctx, &scan, func(rows []change.Row) error { return send(wire.Marshal(&change.RowPage{Rows: rows})) })
	return wire.Marshal(&result), err
}
