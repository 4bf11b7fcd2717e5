package gateway

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/server/statuspage"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// adminTimeout limits a call to the splitters.
const adminTimeout = 10 * time.Second

func (g *Gateway) serveRoute(e *exchange) error {
	table := g.options.Client.Schema()
	text, err := url.PathUnescape(e.pathParameter)
	if err != nil {
		return newInvalidError("the path is malformed: %v", err)
	}
	index := table.ShardKeyColumn()
	e.builder.Reset()
	if err := e.builder.SetText(index, []byte(text)); err != nil {
		return convertSchemaError(err)
	}
	location, err := g.options.Client.Locate(e.request.Context(), table.Columns()[index].Type.DecodeValue(e.builder.Cells()[index]))
	if err != nil {
		return err
	}
	writeSide := admin.WriteSideTotal
	if location.WriteSide == client.Shards {
		writeSide = admin.WriteSideShard
	}
	return e.writeJSON(http.StatusOK, map[string]any{"shard": location.Shard, "shard_count": g.options.Client.ShardCount(), "write_side": writeSide})
}

func (g *Gateway) serveSchema(e *exchange) error {
	return e.writeJSON(http.StatusOK, struct {
		schema.Definition
		ShardCount int `json:"shard_count"`
	}{e.client.Schema().Definition(), g.options.Client.ShardCount()})
}

func (g *Gateway) serveStatus(e *exchange) error {
	ctx, cancel := context.WithTimeout(e.request.Context(), adminTimeout)
	defer cancel()
	status, err := g.options.Admin.GetStatus(ctx)
	if err != nil {
		return newUnavailableError(err)
	}
	return e.writeJSON(http.StatusOK, status)
}

func (g *Gateway) serveAudit(e *exchange) error {
	ctx, cancel := context.WithTimeout(e.request.Context(), adminTimeout)
	defer cancel()
	events, err := g.options.Admin.ListEvents(ctx)
	if err != nil {
		return newUnavailableError(err)
	}
	return e.writeJSON(http.StatusOK, map[string]any{"events": append([]admin.Event{}, events...)})
}

const statusPagePath = "/"

func serveStatusPage(e *exchange) error {
	statuspage.Write(e.writer, e.status)
	return nil
}

func (g *Gateway) serveMetrics(e *exchange) error {
	g.options.MetricsHandler.ServeHTTP(e.writer, e.request)
	return nil
}

func (g *Gateway) serveHealth(e *exchange) error {
	return e.writeJSON(http.StatusOK, map[string]bool{"ok": true})
}

func (g *Gateway) serveReadiness(e *exchange) error {
	if err := g.options.CheckReady(); err != nil {
		return newAPIError(http.StatusServiceUnavailable, "not_ready", "%v", err)
	}
	return g.serveHealth(e)
}
