package source

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route/catalogquery"
)

// GetRouting returns the planner's catalog. It is as current as the result of GetEffects.
func (c *Catalog) GetRouting() *route.Catalog { return c.routing.Load() }

func (c *Catalog) loadRouting(ctx context.Context, connection *pgx.Conn) error {
	query := catalogquery.NewQueryFunc(ctx, connection)
	fingerprint, err := c.source.routingLoader.ReadFingerprint(query)
	if err != nil || fingerprint == c.routingFingerprint {
		return err
	}
	catalog, err := c.source.routingLoader.Load(query)
	if errors.Is(err, catalogquery.ErrIncomplete) {
		fingerprint = 0 // A table is locked, so the next check tries again.
	} else if err != nil {
		return err
	}
	c.routing.Store(catalog)
	c.routingFingerprint = fingerprint
	return nil
}
