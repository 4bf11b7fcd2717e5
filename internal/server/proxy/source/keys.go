package source

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

const maxSampledValueCount = 100

// FindKeys implements that field of traffic.Options. It uses tablesplit's role, so no client may see its result.
func (s *Source) FindKeys(lookup route.RowLookup) (keys []string, err error) {
	// The operator of another type's index may be outside the search path.
	if slices.ContainsFunc(lookup.Columns, func(column *route.Column) bool { return column.Type == route.OtherType }) {
		return nil, nil
	}
	var conditions []string
	var arguments [][]byte
	for i, column := range lookup.Columns {
		var placeholders []string
		for _, value := range lookup.Values[i][:min(len(lookup.Values[i]), maxSampledValueCount)] {
			arguments = append(arguments, []byte(value))
			placeholders = append(placeholders, fmt.Sprint("$", len(arguments)))
		}
		list := strings.Join(placeholders, ", ")
		conditions = append(conditions, pgx.Identifier{column.Name}.Sanitize()+" IN ("+list+")")
	}
	catalog := s.Catalog.GetRouting()
	query := fmt.Sprintf("SELECT DISTINCT %s FROM %s WHERE %s", pgx.Identifier{lookup.Table.ShardKey}.Sanitize(),
		pgx.Identifier{catalog.Schema, lookup.Table.Name}.Sanitize(), strings.Join(conditions, " AND "))
	_, err = s.runOnce(func(ctx context.Context, connection *pgx.Conn) error {
		batch := &pgconn.Batch{}
		batch.ExecParams("SELECT set_config('statement_timeout', '100ms', true)", nil, nil, nil, nil)
		batch.ExecParams(query, arguments, nil, nil, nil)
		results, err := connection.PgConn().ExecBatch(ctx, batch).ReadAll()
		if err != nil {
			return err
		}
		for _, row := range results[1].Rows {
			if key, isValid := catalog.NormalizeKey(string(row[0])); isValid && row[0] != nil {
				keys = append(keys, key)
			}
		}
		return nil
	})
	return keys, err
}
