package postgres

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
)

// checkShardValues returns a problem if the partitions, a constraint or a domain would reject the values that the shards
// issue first. It tests only the rules that depend on no other column. connection must not be in a transaction.
func checkShardValues(
	ctx context.Context, connection *pgx.Conn, table *pgtable.Table, sequence pgddl.Sequence, shardCount int,
) ([]Problem, error) {
	if sequence.IsEncoded {
		return nil, nil
	}
	constraints, err := listConstraints(ctx, connection, table)
	if err != nil {
		return nil, err
	}
	column, firstValues := sequence.Column, make([]int64, shardCount)
	for shard := range firstValues {
		firstValues[shard] = sequence.GetRange(shard, shardCount).First
	}
	domain := constraint{Name: "type " + column.SQLType, Predicate: pgtable.Quote(column.Name) + " IS NULL"}
	for _, rule := range append([]constraint{domain}, constraints...) {
		if len(rule.Expressions) > 0 {
			continue
		}
		// The server would log an error for a predicate that names another column, were it not caught.
		query := fmt.Sprintf("SELECT bool_or(%s) IS TRUE FROM (SELECT unnest(%s::int8[])::%s AS %s) given",
			rule.Predicate, formatIntegers(firstValues), column.SQLType, pgtable.Quote(column.Name))
		_, err := connection.Exec(ctx, "DO "+pgtable.QuoteLiteral(
			"DECLARE is_violated boolean; BEGIN EXECUTE "+pgtable.QuoteLiteral(query)+" INTO is_violated; "+
				"IF is_violated THEN RAISE check_violation; END IF; EXCEPTION WHEN undefined_column OR data_exception THEN END"))
		if hasSQLState(err, "23") {
			last := sequence.GetRange(shardCount-1, shardCount).Last
			return []Problem{{BlocksCutover: true,
				Message: fmt.Sprintf("the shards issue values of column %q from %d, which would violate %s", column.Name, firstValues[0], rule.Name),
				Fix:     fmt.Sprintf("add a partition, or change the constraint, for the values from %d to %d", firstValues[0], last)}}, nil
		} else if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// formatIntegers returns an array constructor.
func formatIntegers(values []int64) string {
	return "ARRAY" + strings.ReplaceAll(fmt.Sprint(values), " ", ", ")
}
