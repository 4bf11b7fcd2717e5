package postgres

import (
	"context"
	"encoding/json"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/rowapi"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// Register serves the row API of the total table and the shards.
func (c *Cluster) Register(server *rpc.Server) {
	groups := server.ForGroups(routing.IsRowStoreGroup)
	groups.HandleAsync(change.MethodWrite, rpc.RightWrite, func(request rpc.Request, reply func([]byte, error)) {
		var write change.Write
		store, err := c.decodeRequest(request, &write)
		if err != nil {
			reply(nil, err)
			return
		}
		store.WriteAsync(&write, func(result change.WriteResult, err error) { reply(wire.Marshal(&result), err) })
	})
	groups.Handle(change.MethodWriteBatch, rpc.RightWrite, func(ctx context.Context, request rpc.Request) ([]byte, error) {
		var batch change.WriteBatch
		store, err := c.decodeRequest(request, &batch)
		if err != nil {
			return nil, err
		}
		// A client leaves a slow gateway and retries. If that cancelled the batch, an overloaded server would never finish one.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), rowapi.GroupTimeout)
		defer cancel()
		return nil, store.WriteBatch(ctx, &batch)
	})
	groups.Handle(change.MethodRead, rpc.RightRead, func(ctx context.Context, request rpc.Request) ([]byte, error) {
		var read change.Read
		store, err := c.decodeRequest(request, &read)
		if err != nil {
			return nil, err
		}
		// Cancelling a statement closes its connection, which costs more than letting a point read finish.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), conn.ConnectTimeout)
		defer cancel()
		result, err := store.Read(ctx, &read)
		if err != nil && ctx.Err() != nil {
			err = failure.New(failure.Unavailable, "%v", err)
		}
		return wire.Marshal(&result), err
	})
	groups.Handle(change.MethodDescribeTable, rpc.RightRead, func(ctx context.Context, request rpc.Request) ([]byte, error) {
		store, err := c.findStore(request)
		if err != nil {
			return nil, err
		}
		description, err := rowapi.ReadDescription(ctx, store.getTable().base)
		if err != nil {
			return nil, err
		}
		return json.Marshal(description)
	})
	groups.HandleStream(change.MethodExport, rpc.RightRead, func(ctx context.Context, request rpc.Request, send func([]byte) error) ([]byte, error) {
		var scan change.Scan
		store, err := c.decodeRequest(request, &scan)
		if err != nil {
			return nil, err
		}
		var out wire.Writer
		result, err := store.Export(ctx, &scan, func(rows []change.Row) error {
			out.Buffer = out.Buffer[:0]
			(&change.RowPage{Rows: rows}).Encode(&out)
			return send(out.Buffer)
		})
		return wire.Marshal(&result), err
	})
}

// KeepConnectionsWarm keeps a connection with the row API's statements open to each installed store, until ctx ends.
// Otherwise a cutover's first writes would wait for every shard to connect and read its catalog at once.
func (c *Cluster) KeepConnectionsWarm(ctx context.Context) {
	services := map[*table]*rowapi.RowService{}
	for _, store := range c.listLogTables() {
		services[store.table] = store.RowService
	}
	// A request would get the same error, and report it.
	c.pollContinuously(ctx, 2*time.Second, func(ctx context.Context, warmed *table) error {
		if services[warmed] == nil {
			return nil
		}
		return prepareRowStatements(ctx, services[warmed])
	})
}

func prepareRowStatements(ctx context.Context, r *rowapi.RowService) error {
	s := r.Store
	if _, err := s.RowBinder.Bind(ctx, s.Pools.Application, false); err != nil {
		return err
	}
	return s.RowBinder.ConnectBound(ctx, s.Pools.Application, func(connection *pgx.Conn, b *meta.Binding) error {
		for _, statement := range []string{b.LockWriter, b.ReadOwners, b.LockFreeRows, b.SelectLiveRows, b.SelectReceipts, meta.EmitMessage,
			b.DeleteRows, b.UpdateRows, b.InsertRows, b.RequireRows, b.SelectRows, b.AppendMarker, b.WriteVersions, b.WriteReceipts,
			b.ReadRow, rowapi.TriggerStatusQuery} {
			if _, err := connection.Prepare(ctx, statement, statement); err != nil {
				return err
			}
		}
		return nil
	})
}

// decodeRequest decodes the request's body, and returns the store of its group.
func (c *Cluster) decodeRequest(request rpc.Request, message wire.Message) (Store, error) {
	if err := wire.Unmarshal(request.Body, message); err != nil {
		return nil, failure.New(failure.Invalid, "%v", err)
	}
	return c.findStore(request)
}

func (c *Cluster) findStore(request rpc.Request) (Store, error) {
	if request.Group == routing.TotalGroup {
		return c.Total, nil
	}
	if shard := routing.GetShard(request.Group); shard < len(c.Shards) {
		return c.Shards[shard], nil
	}
	return nil, failure.New(failure.Invalid, "there is no group %s", routing.FormatGroup(request.Group))
}
