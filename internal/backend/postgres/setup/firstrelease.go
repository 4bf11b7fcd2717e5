package setup

import (
	_ "embed"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/apply"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

// Below cluster version 2 a node may run the first release, which reads only format 1. So a store is then installed with
// that release's scripts, which must not change, and formatUpgrade converts it like any other.
var (
	//go:embed firstrelease/metadata.sql
	firstMetadataScript string
	//go:embed firstrelease/fence.sql
	firstFenceScript string
)

// buildFirstReleaseScript returns what precedes the function scripts in a new store of format 1.
func buildFirstReleaseScript(s *meta.Store) string {
	script := firstMetadataScript
	if s.HasLog() {
		script += firstFenceScript
	}
	return script + meta.TablesScript + apply.HeldRowScript
}

// listFirstReleasePairs returns the placeholders that only those scripts have, each followed by its value.
func listFirstReleasePairs(s *meta.Store, mapping *pgtable.Mapping) []string {
	return []string{
		"{position_literal}", pgtable.QuoteLiteral(s.Metadata + ".position"),
		"{old_key}", mapping.BuildKeyExpression("OLD"), "{new_key}", mapping.BuildKeyExpression("NEW"),
		"{is_own_write}", "current_setting('tablesplit.writer', true) = 'on' AND pg_trigger_depth() = 0",
	}
}
