package node

import (
	"context"
	"encoding/json"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/query"
)

const (
	// A search starts a refresh of a description that has descriptionRefreshAge, and from maxDescriptionAge waits for it.
	descriptionRefreshAge, maxDescriptionAge = 5 * time.Second, 30 * time.Second
	descriptionTimeout                       = 2 * time.Second
)

// filterCoercer makes a search for a value find the rows to which that value was written, although their PostgreSQL column
// has rounded or padded it. A search must not depend on the tables, so without an answer it keeps the last description.
type filterCoercer struct {
	node      *node
	cached    atomic.Pointer[cachedDescription]
	refreshes singleflight.Group
}

// cachedDescription is the last description, with the time and the schema revision of the last attempt to refresh it.
type cachedDescription struct {
	change.TableDescription
	refreshedAt    time.Time
	schemaRevision int
}

// addFilterCoercion wraps the middleware of searches, if the tables are on PostgreSQL.
func (n *node) addFilterCoercion(middleware map[string]rpc.Middleware) map[string]rpc.Middleware {
	if n.cluster.PostgreSQL != nil {
		coercer, wrap := &filterCoercer{node: n}, middleware[query.MethodQuery]
		coercer.cached.Store(&cachedDescription{})
		middleware[query.MethodQuery] = func(next rpc.StreamHandler) rpc.StreamHandler { return coercer.wrapHandler(wrap(next)) }
	}
	return middleware
}

func (c *filterCoercer) wrapHandler(next rpc.StreamHandler) rpc.StreamHandler {
	return func(ctx context.Context, request rpc.Request, send func([]byte) error) ([]byte, error) {
		var q query.Query
		table := c.node.schema.GetLatest()
		if c.node.version.IsActive(clusterversion.V3) && wire.Unmarshal(request.Body, &q) == nil && q.IsCoercible(table) {
			if err := q.CoerceValues(table, c.getDescription(table.GetRevision())); err != nil {
				return nil, err
			}
			request.Body = wire.Marshal(&q)
		}
		return next(ctx, request, send)
	}
}

func (c *filterCoercer) getDescription(schemaRevision int) change.TableDescription {
	cached := c.cached.Load()
	age := time.Since(cached.refreshedAt)
	if isExpired := age > maxDescriptionAge || cached.schemaRevision != schemaRevision; isExpired || age > descriptionRefreshAge {
		refreshed := c.refreshes.DoChan(strconv.Itoa(schemaRevision), func() (any, error) {
			description := c.fetchDescription()
			c.cached.Store(&cachedDescription{description, time.Now(), schemaRevision})
			return description, nil
		})
		if isExpired {
			<-refreshed
		}
	}
	return c.cached.Load().TableDescription
}

// fetchDescription returns the first answer of the total table and a shard, or else the cached description.
func (c *filterCoercer) fetchDescription() change.TableDescription {
	ctx, cancel := context.WithTimeout(c.node.ctx, descriptionTimeout)
	// Cancelling the slower call at once would close its connection to PostgreSQL.
	time.AfterFunc(descriptionTimeout, cancel)
	groups := []uint32{routing.TotalGroup, routing.ShardGroup(0)}
	bodies := make(chan []byte, len(groups))
	for _, group := range groups {
		go func() {
			body, _ := c.node.controller.Router().Call(ctx, group, change.MethodDescribeTable, nil)
			bodies <- body
		}()
	}
	for range groups {
		var description change.TableDescription
		if json.Unmarshal(<-bodies, &description) == nil {
			return description
		}
	}
	return c.cached.Load().TableDescription
}
