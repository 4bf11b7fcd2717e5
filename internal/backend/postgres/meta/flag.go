package meta

import (
	"context"
	"strconv"

	"github.com/jackc/pgx/v5"
)

// StoreFlag is a durable condition of a store.
type StoreFlag string

const (
	// FlagNeedsSequenceLimits is set between the two transactions of the total table's installation.
	FlagNeedsSequenceLimits StoreFlag = "needs sequence limits"
	FlagRetired             StoreFlag = "retired"
	// FlagReferencesReleased is set by `retire`. The reference tables are then read-only in the source, and writable in a shard.
	FlagReferencesReleased StoreFlag = "references released"
	// FlagHasCreationRecord is set in a shard whose installation ran recovery.RecordShardCreation.
	FlagHasCreationRecord StoreFlag = "has creation record"
	// FlagAbandoned is set by abandon_shard().
	FlagAbandoned StoreFlag = "abandoned"
	// FlagUncompared is set in a shard that only the witness has confirmed. See recovery/recheck.go.
	FlagUncompared StoreFlag = "uncompared"
	// FlagNeedsChoice is set in a closed shard whose split the total table does not know.
	// confirm_shards() clears it, and FlagUncompared too.
	FlagNeedsChoice StoreFlag = "needs choice"
	// FlagLacksMigration is set in a restored shard that refuses writes. See recovery/migration_loss.go.
	FlagLacksMigration StoreFlag = "lacks migration"
	// FlagMigrating is set in the total table and in each write side until a migration has changed the shards.
	FlagMigrating StoreFlag = "migrating"
	// FlagWidening is set in the total table until every table has a migration's wider column types. It halts the log.
	FlagWidening StoreFlag = "widening"
)

// FormatLostReferencesFlag returns the flag that the total table has while it may lack reference rows that shard has.
// guard_reference_insert() tests its prefix.
func FormatLostReferencesFlag(shard int) StoreFlag {
	return StoreFlag("lacks reference rows of shard " + strconv.Itoa(shard))
}

func (f StoreFlag) IsSet(ctx context.Context, s *Store, connection *pgx.Conn) (isSet bool, err error) {
	err = connection.QueryRow(ctx, s.Expand("SELECT EXISTS (SELECT FROM {meta}.flag WHERE name = $1)"), string(f)).Scan(&isSet)
	return isSet, err
}

func (f StoreFlag) BuildCondition() string {
	return "EXISTS (SELECT FROM {meta}.flag WHERE name = '" + string(f) + "')"
}

func (f StoreFlag) BuildInsert() string {
	return "INSERT INTO {meta}.flag VALUES ('" + string(f) + "') ON CONFLICT DO NOTHING"
}

func (f StoreFlag) BuildDelete() string {
	return "DELETE FROM {meta}.flag WHERE name = '" + string(f) + "'"
}

// ChangeFlags runs statements, unless s is not installed.
func ChangeFlags(ctx context.Context, s *Store, statements string) error {
	return IgnoreNotInstalled(s.Binder.ConnectMetadata(ctx, s.Pools.Sink, func(connection *pgx.Conn, _ *Binding) error {
		_, err := connection.Exec(ctx, s.Expand(statements))
		return err
	}))
}
