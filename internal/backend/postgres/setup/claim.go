package setup

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// claimScript creates the table in which the source names the cluster that splits it. A cluster is known by the
// addresses of its nodes, because they outlive a restore of its controller. The claim also has the schema's
// migrations and the definition that they start from, for a cluster whose nodes are all restored.
const claimScript = `
CREATE TABLE IF NOT EXISTS {meta}.cluster_claim (
  is_singleton boolean PRIMARY KEY DEFAULT true,
  addresses text[] NOT NULL,
  renewed_at timestamptz NOT NULL,
  definition bytea NOT NULL,
  migrations bytea
);
`

// ignoreMissingClaim returns nil if err says that the store has no claim, or not yet the table for one.
func ignoreMissingClaim(err error) error {
	const undefinedTable, undefinedSchema = "42P01", "3F000"
	if errors.Is(err, pgx.ErrNoRows) || conn.HasSQLState(err, undefinedTable, undefinedSchema) {
		return nil
	}
	return err
}

// RenewClaim records that the cluster whose nodes have addresses splits the table. It does not install the store.
// The claim and this process both end with the longer of their histories of migrations.
func RenewClaim(ctx context.Context, s *meta.Store, addresses []string) error {
	table := s.Options.Schema
	definition, err := json.Marshal(table.Definition())
	if err != nil {
		return err
	}
	migrations := table.GetLatest().EncodeMigrations()
	err = s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) error {
		row := connection.QueryRow(ctx, s.Expand(`INSERT INTO {meta}.cluster_claim AS claim VALUES (true, $1, now(), $2, $3)
			ON CONFLICT (is_singleton) DO UPDATE SET addresses = $1, renewed_at = now(), definition = $2, migrations = CASE
				WHEN claim.definition = $2 AND length(claim.migrations) > coalesce(length($3), 0) THEN claim.migrations ELSE $3 END
			RETURNING migrations`), addresses, definition, migrations)
		return ignoreMissingClaim(row.Scan(&migrations))
	})
	if err != nil {
		return err
	}
	return table.AdoptMigrations(migrations)
}

// CheckClaim returns Refused if a cluster with none of addresses has renewed its claim within maxAge.
// It adopts the migrations of this cluster's own claim.
func CheckClaim(ctx context.Context, s *meta.Store, addresses []string, maxAge time.Duration) error {
	var claimed []string
	var ageSeconds float64
	var migrations []byte
	definition, err := json.Marshal(s.Options.Schema.Definition())
	if err != nil {
		return err
	}
	err = s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) error {
		row := connection.QueryRow(ctx, s.Expand(`SELECT addresses, extract(epoch FROM now() - renewed_at)::float8,
			CASE WHEN definition = $1 THEN migrations END FROM {meta}.cluster_claim`), definition)
		return ignoreMissingClaim(row.Scan(&claimed, &ageSeconds, &migrations))
	})
	isOwn := slices.ContainsFunc(claimed, func(address string) bool { return slices.Contains(addresses, address) })
	if err == nil && isOwn {
		return s.Options.Schema.AdoptMigrations(migrations)
	}
	if err != nil || len(claimed) == 0 || ageSeconds > maxAge.Seconds() {
		return err
	}
	return failure.New(failure.Refused, "another cluster, with a node at %s, is splitting this table: run the command there", claimed[0])
}
