package proxy

import (
	"fmt"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

// A SET CONSTRAINTS with names runs on the source, which has every constraint and so raises the server's errors. A
// shards' database gets it for those of the names that its shards have.

const setShardConstraintsFormat = `DECLARE names pg_catalog.text := (
		SELECT pg_catalog.string_agg(DISTINCT pg_catalog.format('%%I.%%I', nspname, conname), ',')
		FROM pg_catalog.pg_constraint JOIN pg_catalog.pg_namespace n ON n.oid = connamespace
		WHERE condeferrable AND conname = ANY (%s::pg_catalog.name[]) AND nspname = ANY (%s::pg_catalog.name[]));
	BEGIN IF names IS NOT NULL THEN EXECUTE 'SET CONSTRAINTS ' || names || ' %s'; END IF; END`

// setsNamedConstraints is true for a SET CONSTRAINTS with names.
func setsNamedConstraints(entry logEntry) bool {
	if entry.plan.Kind != route.Setting || entry.plan.Name != "constraints" {
		return false
	}
	names, _ := route.ParseSetConstraints(entry.text)
	return len(names) > 0
}

// formatShardConstraints returns the command that stands for a SET CONSTRAINTS with names in a shards' database.
func (p *Proxy) formatShardConstraints(d *database, text string) string {
	var constraints, schemas []string
	names, mode := route.ParseSetConstraints(text)
	for _, name := range names {
		if name.Schema == "" || name.Schema == p.sourceSide.schema {
			constraints = append(constraints, name.Name)
		}
	}
	for _, member := range d.sides {
		schemas = append(schemas, member.schema)
	}
	return "DO " + quoteLiteral(fmt.Sprintf(setShardConstraintsFormat,
		quoteLiteral(route.FormatArray(constraints)), quoteLiteral(route.FormatArray(schemas)), mode))
}

// checkShardConstraints precedes a SET CONSTRAINTS with names, so that the pending checks of a shard fail that statement.
func (s *session) checkShardConstraints(text string) error {
	current := s.getCurrentSide()
	if current.isSource() || !s.mayHaveWrittenShard() {
		return nil
	}
	_, err := s.runQuery(destination{side: current}, s.proxy.formatShardConstraints(current.database, text))
	return err
}
