package source

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

const maxSampledValueCount = 100

// SampleKeys implements traffic.Options.FindKeys.
func (s *Source) SampleKeys(lookup route.RowLookup) (keys []string, err error) {
	if lookup.DependsOnSession() {
		return nil, nil
	}
	lookup.Values = slices.Clone(lookup.Values)
	for i, values := range lookup.Values {
		lookup.Values[i] = values[:min(len(values), maxSampledValueCount)]
	}
	texts, err := s.queryKeys(s.options.Group.Schema, &lookup, "100ms")
	for _, text := range texts {
		if key, isValid := s.Catalog.GetRouting().DecodeKey(text); isValid {
			keys = append(keys, key)
		}
	}
	return keys, err
}

// FindKeys returns the encoded shard keys of a lookup's rows in the tables of schema. It uses tablesplit's role, so a client may learn
// no more of its result than a constraint's check tells.
func (s *Source) FindKeys(schema string, lookup *route.RowLookup) (texts []string, err error) {
	return s.queryKeys(schema, lookup, "0")
}

func (s *Source) queryKeys(schema string, lookup *route.RowLookup, statementTimeout string) (texts []string, err error) {
	query, arguments := lookup.BuildQuery(schema)
	var encoded [][]byte
	for _, argument := range arguments {
		encoded = append(encoded, append([]byte{}, argument...))
	}
	err = s.runQueries(func(ctx context.Context, connection *pgx.Conn) error {
		batch := &pgconn.Batch{}
		batch.ExecParams("SELECT set_config('statement_timeout', $1, true), set_config('DateStyle', 'ISO', true)",
			[][]byte{[]byte(statementTimeout)}, nil, nil, nil)
		batch.ExecParams(query, encoded, nil, nil, nil)
		results, err := connection.PgConn().ExecBatch(ctx, batch).ReadAll()
		if err != nil {
			return err
		}
		for _, row := range results[1].Rows {
			if row[0] != nil { // `prepare` may not have filled the column yet.
				texts = append(texts, string(row[0]))
			}
		}
		return nil
	})
	return texts, err
}
