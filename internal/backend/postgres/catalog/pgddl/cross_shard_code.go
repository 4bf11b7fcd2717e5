package pgddl

import (
	"cmp"
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route/catalogquery"
)

// queryCrossShardCode returns the triggers, policies, defaults and checks that may do something else on a shard than on
// one server. The proxy's planner decides that, so that it agrees with `check` and the cutover.
func (g Group) queryCrossShardCode(ctx context.Context, connection *pgx.Conn) (constraints []GlobalConstraint, _ error) {
	loader := catalogquery.Loader{Group: route.Group{Schema: g[0].Schema, ShardKeys: map[string]string{}}}
	for _, table := range g {
		switch {
		case table.IsReference():
			loader.Group.ReferenceTables = append(loader.Group.ReferenceTables, table.Name)
		case table.FindColumn(table.ShardKey) == nil:
			return nil, nil // The proof needs the columns that `prepare` adds, and so does a cutover.
		default:
			loader.Group.ShardKeys[table.Name] = table.ShardKey
		}
	}
	var listed []*route.CrossShardCode
	err := withAllPlanMethods(ctx, connection, func() (err error) {
		listed, err = loader.ListCrossShardCode(catalogquery.NewQueryFunc(ctx, connection))
		return err
	})
	for _, code := range listed {
		found := GlobalConstraint{Table: g.FindTable(code.Table).QuotedName(), Name: code.Name, IsCode: true}
		index := slices.IndexFunc(constraints, func(known GlobalConstraint) bool {
			return known.Table == found.Table && known.Name == found.Name
		})
		if index < 0 {
			found.Definition = found.Name + " on " + found.Table + ", which " + code.Reason
			constraints = append(constraints, found)
		} else {
			constraints[index].Definition += "; and " + code.Reason
		}
	}
	return constraints, err
}

// withAllPlanMethods is for queries that join whole catalogs. tablesplit's sessions allow only nested loops.
func withAllPlanMethods(ctx context.Context, connection *pgx.Conn, use func() error) error {
	const query = `SELECT coalesce(string_agg(format('SET %s = off;', name), ''), '')
		FROM unnest('{enable_seqscan,enable_hashjoin,enable_material,enable_sort}'::text[]) name
		WHERE CASE current_setting(name) WHEN 'off' THEN set_config(name, 'on', false) = 'on' END`
	var restoration string
	if err := connection.QueryRow(ctx, query).Scan(&restoration); err != nil {
		return err
	}
	err := use()
	_, restorationErr := connection.Exec(ctx, restoration)
	return cmp.Or(err, restorationErr)
}
