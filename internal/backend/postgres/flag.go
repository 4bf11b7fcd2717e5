package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// storeFlag is a durable condition of a store.
type storeFlag string

const (
	// flagNeedsSequenceLimits is set between the two transactions of the total table's installation.
	flagNeedsSequenceLimits storeFlag = "needs sequence limits"
	flagRetired             storeFlag = "retired"
	// flagHasCreationRecord is set in a shard whose installation ran recordShardCreation.
	flagHasCreationRecord storeFlag = "has creation record"
	// flagAbandoned is set by abandon_shard().
	flagAbandoned storeFlag = "abandoned"
	// flagUncompared is set in a shard that only the witness has confirmed. See recheck.go.
	flagUncompared storeFlag = "uncompared"
	// flagNeedsChoice is set in a closed shard whose split the total table does not know.
	// confirm_shards() clears it, and flagUncompared too.
	flagNeedsChoice storeFlag = "needs choice"
	// flagLacksMigration is set in a restored shard that refuses writes. See migration_loss.go.
	flagLacksMigration storeFlag = "lacks migration"
	// flagMigrating is set in the total table and in each write side until a migration has changed the shards.
	flagMigrating storeFlag = "migrating"
)

func (f storeFlag) isSet(ctx context.Context, s *Store, connection *pgx.Conn) (isSet bool, err error) {
	err = connection.QueryRow(ctx, s.expand("SELECT EXISTS (SELECT FROM {meta}.flag WHERE name = $1)"), string(f)).Scan(&isSet)
	return isSet, err
}

func (f storeFlag) buildCondition() string {
	return "EXISTS (SELECT FROM {meta}.flag WHERE name = '" + string(f) + "')"
}

func (f storeFlag) buildInsert() string {
	return "INSERT INTO {meta}.flag VALUES ('" + string(f) + "') ON CONFLICT DO NOTHING"
}

func (f storeFlag) buildDelete() string {
	return "DELETE FROM {meta}.flag WHERE name = '" + string(f) + "'"
}

// changeFlags runs statements, unless s is not installed.
func changeFlags(ctx context.Context, s *Store, statements string) error {
	return ignoreNotInstalled(s.binder.connectMetadata(ctx, s.pools.sink, func(connection *pgx.Conn, _ *binding) error {
		_, err := connection.Exec(ctx, s.expand(statements))
		return err
	}))
}
