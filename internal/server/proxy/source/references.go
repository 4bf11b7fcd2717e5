package source

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// hasWriterQuery looks for a lock of one of the modes $3 on one of the tables $2 in the schema $1.
const hasWriterQuery = `SELECT EXISTS (SELECT FROM pg_locks JOIN pg_class c ON c.oid = relation
	JOIN pg_namespace n ON n.oid = relnamespace
	WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database())
		AND nspname = $1 AND relname = ANY($2) AND mode = ANY($3))`

// commitCountName is a sequence in a shard's metadata. One of an earlier release lacks it until a node has used it.
const commitCountName = ".reference_commit_count"

func queryValue[Value any](source *Source, query string, arguments ...any) (value Value, err error) {
	err = source.runQueries(func(ctx context.Context, connection *pgx.Conn) error {
		return connection.QueryRow(ctx, query, arguments...).Scan(&value)
	})
	return value, err
}

// HasReferenceWriter reports whether a transaction that is still open has written a reference table. TRUNCATE counts only
// with includesDDL, because it takes the lock of ALTER TABLE.
func (s *Source) HasReferenceWriter(includesDDL bool) (bool, error) {
	group, modes := &s.options.Group, []string{"RowExclusiveLock"}
	if includesDDL {
		modes = append(modes, "AccessExclusiveLock")
	}
	return queryValue[bool](s, hasWriterQuery, group.Schema, group.ReferenceTables, modes)
}

// ReferenceVersion changes when a database's reference tables may have become outdated.
type ReferenceVersion struct {
	// Incarnation changes with each restart or restore, and CommitCount with AdvanceReferenceVersion.
	Incarnation string
	CommitCount int64
}

// ReadReferenceVersion takes a shard's quoted metadata schema.
func (d *ShardDatabase) ReadReferenceVersion(metadata string) (ReferenceVersion, error) {
	query := "SELECT " + metadata + ".get_incarnation(), coalesce(pg_sequence_last_value(to_regclass($1)), 0)"
	versions, err := queryRows[ReferenceVersion](d.Source, query, metadata+commitCountName)
	if err != nil {
		return ReferenceVersion{}, err
	}
	return versions[0], nil
}

// AdvanceReferenceVersion changes the result of ReadReferenceVersion for the same metadata.
func (d *ShardDatabase) AdvanceReferenceVersion(metadata string) error {
	_, err := queryValue[*int64](d.Source, "SELECT nextval(to_regclass($1))", metadata+commitCountName)
	return err
}
