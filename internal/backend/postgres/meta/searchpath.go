package meta

import (
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// buildSearchPathUpdate returns the statement that lets the user's triggers and defaults find a shard's table by its
// unqualified name, or "" if the table has the source's schema. They would otherwise read the total table.
func (s *Store) buildSearchPathUpdate() string {
	if source := s.Options.Source; source == nil || source.Options.SchemaName == s.Options.SchemaName {
		return ""
	}
	return "SELECT set_config('search_path', concat_ws(', ', " + pgtable.QuoteLiteral(pgtable.Quote(s.Options.SchemaName)) +
		", nullif(current_setting('search_path'), '')), false)"
}
