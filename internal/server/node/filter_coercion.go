package node

import (
	"context"
	"path/filepath"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/wait"
	"github.com/tablesplit/tablesplit/internal/table/query"
)

// addFilterCoercion makes a search for a value find the rows to which that value was written, although their PostgreSQL
// column has rounded or padded it.
func (n *node) addFilterCoercion(middleware map[string]rpc.Middleware) map[string]rpc.Middleware {
	if n.cluster.PostgreSQL == nil {
		return middleware
	}
	descriptions := &descriptionCache{path: filepath.Join(n.directory, "description.json"), logger: n.logger, fetch: n.fetchDescription}
	if n.self.HasRole(config.RoleSearch) {
		n.startLoop(func(ctx context.Context) { n.preloadDescription(ctx, descriptions) })
	}
	wrap := middleware[query.MethodQuery]
	middleware[query.MethodQuery] = func(next rpc.StreamHandler) rpc.StreamHandler { return n.coerceFilters(descriptions, wrap(next)) }
	return middleware
}

// preloadDescription fills descriptions at the start and after each migration, because the tables may be down at the first search.
func (n *node) preloadDescription(ctx context.Context, descriptions *descriptionCache) {
	for wait.Sleep(ctx, time.Second/2) {
		if n.version.IsActive(clusterversion.V3) {
			descriptions.preloadRevision(n.schema.GetLatest().GetRevision())
		}
	}
}

func (n *node) coerceFilters(descriptions *descriptionCache, next rpc.StreamHandler) rpc.StreamHandler {
	return func(ctx context.Context, request rpc.Request, send func([]byte) error) ([]byte, error) {
		var q query.Query
		table := n.schema.GetLatest()
		if n.version.IsActive(clusterversion.V3) && wire.Unmarshal(request.Body, &q) == nil && q.IsCoercible(table) {
			description, err := descriptions.getDescription(table.GetRevision())
			if err == nil {
				err = q.CoerceValues(table, description)
			}
			if err != nil {
				return nil, err
			}
			request.Body = wire.Marshal(&q)
		}
		return next(ctx, request, send)
	}
}
