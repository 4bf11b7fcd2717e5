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
