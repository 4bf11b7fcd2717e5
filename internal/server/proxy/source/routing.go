package source

import (
	"context"
	_ "embed" // For the queries.
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

// The queries deparse nothing, because that would wait for locks on tables. They leave out temporary objects, which
// the planner treats as unknown.
var (
	//go:embed routing_fingerprint.sql
	routingFingerprintQuery string
	//go:embed routing_tables.sql
	routingTablesQuery string
	//go:embed routing_objects.sql
	routingObjectsQuery string
	//go:embed routing_code.sql
	routingCodeQuery string
)

// GetRouting returns the planner's catalog. It is as current as the result of GetEffects.
func (c *Catalog) GetRouting() *route.Catalog { return c.routing.Load() }

func (c *Catalog) loadRouting(ctx context.Context, connection *pgx.Conn) error {
	group := c.source.options.Group
	colocatedNames := slices.Sorted(maps.Keys(group.ShardKeys))
	names := slices.Concat(colocatedNames, group.ReferenceTables)
	var fingerprint int64
	err := connection.QueryRow(ctx, routingFingerprintQuery, group.Schema, names).Scan(&fingerprint)
	if err != nil || fingerprint == c.routingFingerprint {
		return err
	}
	var tables []*route.Table
	var objects []route.Object
	var code []route.Code
	batch := &pgx.Batch{}
	batch.Queue(routingTablesQuery, group.Schema, names).QueryRow(func(row pgx.Row) error { return row.Scan(&tables) })
	batch.Queue(routingObjectsQuery, group.Schema, names).Query(func(rows pgx.Rows) (err error) {
		objects, err = pgx.CollectRows(rows, pgx.RowToStructByPos[route.Object])
		return err
	})
	batch.Queue(routingCodeQuery, group.Schema, colocatedNames, c.source.options.MetadataSchema).Query(
		func(rows pgx.Rows) (err error) {
			code, err = pgx.CollectRows(rows, pgx.RowToStructByPos[route.Code])
			return err
		})
	err = pgx.BeginTxFunc(ctx, connection, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(tx pgx.Tx) error {
		return tx.SendBatch(ctx, batch).Close()
	})
	if err != nil {
		return err
	}
	for _, table := range tables {
		table.ShardKey = group.ShardKeys[table.Name]
	}
	c.routing.Store(route.NewCatalog(group.Schema, tables, objects, code))
	c.routingFingerprint = fingerprint
	return nil
}
