// Package catalogquery reads a route.Catalog from the source's system catalogs.
//
// It leaves out temporary objects, which the planner treats as unknown. Only the SQL of the few expressions that a
// route.TableCode depends on is deparsed, because that waits for locks on their tables.
package catalogquery

import (
	"context"
	_ "embed" // For the queries.
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

var (
	//go:embed fingerprint.sql
	fingerprintQuery string
	//go:embed common.sql
	commonClause string
	//go:embed tables.sql
	tablesQuery string
	//go:embed objects.sql
	objectsQuery string
	//go:embed code.sql
	codeQuery string
	//go:embed table_code.sql
	tableCodeQuery string
	//go:embed signatures.sql
	signaturesQuery string
	//go:embed texts.sql
	textsQuery string

	// definitionsQuery is one statement, so that its parts have one snapshot.
	definitionsQuery = fmt.Sprintf("%sSELECT json_build_object('Tables', (%s), 'Objects', (%s), 'Code', (%s), "+
		"'TableCode', (%s), 'Signatures', (%s))", commonClause, tablesQuery, objectsQuery, codeQuery, tableCodeQuery, signaturesQuery)
	hasTableCodeQuery = commonClause + "SELECT EXISTS (TABLE table_code) AND $4::text IS NOT NULL"
)

// ErrIncomplete comes with a catalog that takes some expression for unknown, because it could not be deparsed.
var ErrIncomplete = errors.New("the catalog lacks the text of an expression")

// QueryFunc returns the text of a query's only value, which is "" for NULL. Its session has pg_catalog first in its
// search_path.
type QueryFunc func(query string, arguments ...string) (string, error)

// NewQueryFunc returns the QueryFunc of a connection.
func NewQueryFunc(ctx context.Context, connection *pgx.Conn) QueryFunc {
	return func(query string, arguments ...string) (string, error) {
		values := []any{pgx.QueryResultFormats{pgx.TextFormatCode}}
		for _, argument := range arguments {
			values = append(values, argument)
		}
		rows, _ := connection.Query(ctx, query, values...) // CollectOneRow returns the error.
		return pgx.CollectOneRow(rows, func(row pgx.CollectableRow) (string, error) { return string(row.RawValues()[0]), nil })
	}
}

// Loader reads the catalog of one group. It is not safe for concurrent use.
type Loader struct {
	Group route.Group
	// MetadataSchema has functions that no statement of a client reaches. It can be "".
	MetadataSchema string
	// texts has the result of the last textsQuery.
	texts map[string]string
}

func (l *Loader) listArguments() []string {
	colocatedNames := slices.Sorted(maps.Keys(l.Group.ShardKeys))
	return []string{
		l.Group.Schema, route.FormatArray(slices.Concat(colocatedNames, l.Group.ReferenceTables)),
		route.FormatArray(colocatedNames), l.MetadataSchema,
	}
}

// ReadFingerprint returns a number that changes whenever the result of Load may.
func (l *Loader) ReadFingerprint(query QueryFunc) (int64, error) {
	text, err := query(fingerprintQuery, l.listArguments()[:2]...)
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(text, 10, 64)
}

// Load returns the catalog. After an error that wraps ErrIncomplete it does so too.
func (l *Loader) Load(query QueryFunc) (*route.Catalog, error) {
	definitions := route.Definitions{Schema: l.Group.Schema}
	encoded, err := query(definitionsQuery, l.listArguments()...)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal([]byte(encoded), &definitions); err != nil {
		return nil, err
	}
	for _, table := range definitions.Tables {
		table.ShardKey = l.Group.ShardKeys[table.Name]
	}
	var textsErr error
	catalog := route.BuildCatalog(definitions, func(ids []string) map[string]string {
		textsErr = l.readTexts(query, ids)
		return l.texts
	})
	if textsErr != nil {
		return catalog, errors.Join(ErrIncomplete, textsErr)
	}
	return catalog, nil
}

// readTexts keeps the previous texts if it fails. An ID includes the version of its object.
func (l *Loader) readTexts(query QueryFunc, ids []string) error {
	encoded, err := query(textsQuery, route.FormatArray(ids))
	if err != nil {
		return err
	}
	l.texts = nil
	return json.Unmarshal([]byte(encoded), &l.texts)
}

// ListCrossShardCode is route.Catalog.ListCrossShardCode. It reads little for a group without code.
func (l *Loader) ListCrossShardCode(query QueryFunc) ([]*route.CrossShardCode, error) {
	if hasCode, err := query(hasTableCodeQuery, l.listArguments()...); hasCode != "t" {
		return nil, err
	}
	catalog, err := l.Load(query)
	if err != nil {
		return nil, err
	}
	return catalog.ListCrossShardCode(), nil
}
