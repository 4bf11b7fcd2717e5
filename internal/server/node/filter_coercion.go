package node

import (
	"context"
	"path/filepath"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
	"github.com/tablesplit/tablesplit/internal/table/query"
)

// startFilterCoercion makes a search for a value find the rows to which that value was written, although their
// PostgreSQL column has rounded or padded it.
func (n *node) startFilterCoercion() error {
	if n.cluster.PostgreSQL == nil || !n.self.HasRole(config.RoleSearch) {
		return nil
	}
	descriptions := openDescriptionCache(filepath.Join(n.directory, "description.json"), n.logger, n.fetchDescription)
	n.startLoop(func(ctx context.Context) {
		for wait.Sleep(ctx, time.Second/2) {
			descriptions.preloadColumns(len(n.schema.GetLatest().Columns()))
		}
	})
	n.coerceQuery = func(q *query.Query, state *change.State) error {
		table := n.schema.GetLatest()
		columnCount := q.CountCoercedColumns(table)
		if columnCount == 0 {
			return nil
		}
		description, err := descriptions.getDescription(state, columnCount)
		if err != nil {
			return err
		}
		return q.CoerceValues(table, *description)
	}
	return nil
}
