package meta

import (
	"context"
	_ "embed"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// ExpandScript replaces the placeholders of the SQL files, and each further pair of strings.
func (s *Store) ExpandScript(
	ctx context.Context, connection *pgx.Conn, script string, pairs ...string,
) (string, error) {
	// From version 18, a replica identity must not contain an unpublished generated column.
	var publicationOptions string
	err := connection.QueryRow(ctx, `SELECT CASE WHEN current_setting('server_version_num')::int >= 180000
		THEN 'WITH (publish_generated_columns = stored)' ELSE '' END`).Scan(&publicationOptions)
	definition := s.Options.Schema.Definition()
	var keyNames []string
	for _, name := range definition.PrimaryKey {
		keyNames = append(keyNames, pgtable.QuoteLiteral(name))
	}
	table := pgtable.Quote(s.Options.SchemaName, definition.Table)
	pairs = append(pairs, "{table}", table, "{table_literal}", pgtable.QuoteLiteral(table),
		"{meta_literal}", pgtable.QuoteLiteral(s.Metadata), "{publication_options}", publicationOptions,
		"{shard_count}", fmt.Sprint(s.Options.ShardCount), "{is_shard}", fmt.Sprint(s.Options.Log >= 0),
		"{has_log}", fmt.Sprint(s.HasLog()), "{shard_key}", pgtable.Quote(definition.ShardKey),
		"{shard_key_literal}", pgtable.QuoteLiteral(definition.ShardKey), "{log}", fmt.Sprint(int(s.Options.Log)),
		"{used_types}", pgtable.BuildUsedTypes("to_regclass("+pgtable.QuoteLiteral(table)+")"),
		"{full_identity_obstacles}", catalog.BuildFullIdentityObstacles("to_regclass("+pgtable.QuoteLiteral(table)+")"),
		"{identity_pattern}", pgtable.QuoteLiteral(catalog.IdentityPattern),
		"{identity_indexes}", catalog.BuildIdentityIndexes("leaf.oid", "ARRAY["+strings.Join(keyNames, ", ")+"]"),
		"{text_settings}", pgtable.FormatTextSettings(" SET %s = '%s'"),
		"{script_revision}", fmt.Sprint(ScriptRevision),
		"{first_position}", fmt.Sprint(s.States.NewState().Head), "{min_jump}", fmt.Sprint(change.MinJump))
	return s.Expand(script, append(pairs, bodyTag, chooseBodyTag(pairs))...), err
}

//go:embed metadata.sql
var MetadataScript string

//go:embed tables.sql
var TablesScript string

//go:embed lifecycle.sql
var LifecycleScript string

//go:embed privileges.sql
var PrivilegesScript string

// ScriptRevision must rise in each release that changes a function script or deferred.sql.
const ScriptRevision = 2

// bodyTag is the dollar quote of the function bodies in the scripts.
const bodyTag = "$body$"

// chooseBodyTag returns a dollar quote that none of the substituted texts can end. A name may contain a dollar sign.
func chooseBodyTag(texts []string) string {
	tag := strings.TrimSuffix(bodyTag, "$")
	for slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(text, tag) }) {
		tag += "_"
	}
	return tag + "$"
}
