package meta

import (
	"context"
	_ "embed"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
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
	pairs = append(pairs, s.listGroupPlaceholders()...)
	pairs = append(pairs, "{table}", table, "{table_literal}", pgtable.QuoteLiteral(table),
		"{meta_literal}", pgtable.QuoteLiteral(s.Metadata), "{publication_options}", publicationOptions,
		"{shard_count}", fmt.Sprint(s.Options.ShardCount), "{is_shard}", fmt.Sprint(s.Options.Log >= 0),
		"{has_log}", fmt.Sprint(s.HasLog()), "{shard_key}", pgtable.Quote(definition.ShardKey),
		"{shard_key_literal}", pgtable.QuoteLiteral(definition.ShardKey), "{log}", fmt.Sprint(int(s.Options.Log)),
		"{used_types}", pgtable.BuildUsedTypes("target"), "{full_identity_obstacles}", catalog.BuildFullIdentityObstacles("target"),
		"{identity_pattern}", pgtable.QuoteLiteral(catalog.IdentityPattern),
		"{identity_indexes}", catalog.BuildIdentityIndexes("leaf.oid", "key_names"),
		"{key_names}", "ARRAY["+strings.Join(keyNames, ", ")+"]", "{foreign_keys}", pgddl.ForeignKeysQuery,
		"{text_settings}", pgtable.FormatTextSettings(" SET %s = '%s'"),
		"{script_revision}", fmt.Sprint(ScriptRevision),
		"{first_position}", fmt.Sprint(s.States.NewState().Head), "{min_jump}", fmt.Sprint(change.MinJump))
	return s.Expand(script, append(pairs, bodyTag, chooseBodyTag(pairs))...), err
}

// GetTriggerSuffix returns the end of the names of the trigger functions that read the shard key of the table with the
// given number. Tables whose shard keys have one name share them.
func (s *Store) GetTriggerSuffix(number int) string {
	tables := s.Group.Tables
	first := slices.IndexFunc(tables, func(other schema.Member) bool { return other.ShardKey == tables[number].ShardKey })
	if first == 0 {
		return ""
	}
	return fmt.Sprint("_", first)
}

// listGroupPlaceholders returns {is_group}, {group_tables}, and each {shard_key} with a trigger suffix, with their values.
func (s *Store) listGroupPlaceholders() (pairs []string) {
	var rows []string
	for number, table := range s.Group.Tables {
		shardKey, suffix := "NULL", s.GetTriggerSuffix(number)
		if !table.IsReference() {
			shardKey = pgtable.QuoteLiteral(table.ShardKey)
			pairs = append(pairs, "{shard_key"+suffix+"}", pgtable.Quote(table.ShardKey))
		}
		rows = append(rows, fmt.Sprintf("(%d, %s, %s, %s, '%s')", number,
			pgtable.QuoteLiteral(pgtable.Quote(s.Options.SchemaName, table.Name)), pgtable.QuoteLiteral(table.Name), shardKey, suffix))
	}
	return append(pairs, "{group_tables}", strings.Join(rows, ", "), "{is_group}", fmt.Sprint(s.Group.HasMembers()))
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
const ScriptRevision = 3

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
