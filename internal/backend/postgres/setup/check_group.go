package setup

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
)

// checkGroup finds the co-located tables that lack their shard key.
func (c *storeCheck) checkGroup(_ context.Context, _ *pgx.Conn, group pgddl.Group) error {
	for _, table := range group.ListColocated()[1:] {
		if column := table.FindColumn(table.ShardKey); column == nil || !column.IsNotNull {
			c.addBlocking("table "+table.QuotedName()+" lacks a shard key that is NOT NULL", "add the column "+table.ShardKey)
		}
	}
	return nil
}
