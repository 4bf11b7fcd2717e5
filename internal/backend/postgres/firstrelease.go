package postgres

import (
	_ "embed"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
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
func (s *Store) buildFirstReleaseScript() string {
	script := firstMetadataScript
	if s.hasLog() {
		script += firstFenceScript
	}
	return script + tablesScript + heldRowScript
}

// listFirstReleasePairs returns the placeholders that only those scripts have, each followed by its value.
func (s *Store) listFirstReleasePairs(mapping *pgtable.Mapping) []string {
	return []string{
		"{position_literal}", pgtable.QuoteLiteral(s.metadata + ".position"),
		"{old_key}", mapping.BuildKeyExpression("OLD"), "{new_key}", mapping.BuildKeyExpression("NEW"),
		"{is_own_write}", "current_setting('tablesplit.writer', true) = 'on' AND pg_trigger_depth() = 0",
	}
}
