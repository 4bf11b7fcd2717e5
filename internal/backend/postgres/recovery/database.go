package recovery

import (
	"context"
	_ "embed"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
)

// A restored dump has the ownership of the database that it came from, so both would be the write side. Each store
// therefore records which database is its own, and the controller keeps a copy of that record, because an empty database
// or an old dump lacks it. The higher generation wins. Another database is confirmed only if the recorded one is closed,
// dropped or given up, or was no write side. See journal/database-identity.md.

// DatabaseScript has the functions that check and change a store's database.
//
//go:embed database.sql
var DatabaseScript string

// storeDatabase is a store's row in database_identity, and what follows from it for the database that has the row.
type storeDatabase struct {
	lifecycle.Database
	currentID string
	// conflict is the result of find_database_conflict(), or empty.
	conflict string
	isClosed bool
	// hasHadSlot is false in a source that only the row API has used.
	hasHadSlot bool
}

func readDatabase(ctx context.Context, s *meta.Store, connection *pgx.Conn) (d storeDatabase, err error) {
	err = connection.QueryRow(ctx, s.Expand(`SELECT database_id, generation, address, current_id,
		coalesce({meta}.find_database_conflict(), ''), released_id IS NOT DISTINCT FROM current_id, has_had_slot
		FROM {meta}.database_identity, {meta}.store, {meta}.get_database_id() current_id`)).
		Scan(&d.ID, &d.Generation, &d.Address, &d.currentID, &d.conflict, &d.isClosed, &d.hasHadSlot)
	return d, err
}

// databaseID is a result of get_database_id().
type databaseID struct{ serverID, oid, metadataSchema string }

func parseDatabaseID(text string) (id databaseID) {
	id.serverID, text, _ = strings.Cut(text, "/")
	id.oid, id.metadataSchema, _ = strings.Cut(text, "/")
	return id
}

func (d *storeDatabase) isOnSameServer() bool {
	return parseDatabaseID(d.ID).serverID == parseDatabaseID(d.currentID).serverID
}

// adoptDatabase stores the controller's record if that is newer than own. If it names another database than the
// connected one, that then needs a confirmation, and refuses writes.
func adoptDatabase(ctx context.Context, s *meta.Store, connection *pgx.Conn, own, recorded lifecycle.Database) error {
	if !recorded.Supersedes(own) {
		return nil
	}
	defer s.Confirmation.Requested.Notify()
	const isOtherDatabase = "(SELECT database_id FROM {meta}.database_identity) <> {meta}.get_database_id()"
	batch := &pgx.Batch{}
	batch.Queue(s.Expand(meta.DrainWithTimeLimit), []int(nil))
	batch.Queue(s.Expand(`UPDATE {meta}.database_identity SET database_id = $1, generation = $2, address = $3
		WHERE generation <= $2`), recorded.ID, recorded.Generation, recorded.Address)
	batch.Queue(s.Expand("UPDATE {meta}.ownership SET confirmed_incarnation = '' WHERE " + isOtherDatabase))
	return connection.SendBatch(ctx, batch).Close()
}

// checkDatabase returns Halted if confirming the store could give one of the shards a second write side.
func (o *OwnershipConfirmer) checkDatabase(
	ctx context.Context, confirmations []confirmation, recorded lifecycle.Database,
) error {
	s := o.Store
	return s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) error {
		own, err := readDatabase(ctx, s, connection)
		if err != nil {
			return err
		}
		if err := adoptDatabase(ctx, s, connection, own.Database, recorded); err != nil {
			return err
		}
		if own, err = readDatabase(ctx, s, connection); err != nil {
			return err
		}
		if own.conflict == "" {
			closePreviousDatabase(ctx, s, connection, &own)
			return nil
		}
		// A new server at the same address has taken the old one's clients too.
		isRestoredInPlace := !own.isOnSameServer() && own.Address == s.Pools.GetAddress()
		isInSplit := own.hasHadSlot || recorded.ID != ""
		if own.isClosed || isInSplit && !isRestoredInPlace && mayBeWriteSide(s.Options.Log, confirmations) {
			return failure.New(failure.Halted, "%s: %s", s.Name, own.conflict)
		}
		_, err = connection.Exec(ctx, s.Expand("SELECT {meta}.replace_database()"))
		return err
	})
}

// mayBeWriteSide reports whether some database of the store may own a shard, by its own history or by a peer's.
func mayBeWriteSide(log change.LogID, confirmations []confirmation) bool {
	for _, c := range confirmations {
		latest := c.own.Ownership
		if c.peer.Epoch >= latest.Epoch {
			latest = c.peer.Ownership
		}
		if c.err != nil || meta.RequiresConfirmation(log, latest) {
			return true
		}
	}
	return false
}

// closePreviousDatabase fences the database that own replaces and drops its slot, if it is on the same server.
// The operator has given it up, so a failure is only logged.
func closePreviousDatabase(ctx context.Context, s *meta.Store, connection *pgx.Conn, own *storeDatabase) {
	if own.ID == own.currentID || !own.isOnSameServer() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, meta.PeerTimeout)
	defer cancel()
	if err := closeDatabase(ctx, s, connection, parseDatabaseID(own.ID)); err != nil {
		s.Options.Logger.Warn("cannot close the store's previous database: call close_database() there, or drop it",
			"store", s.Name, "database", own.Address, "error", err)
	}
}

func closeDatabase(ctx context.Context, s *meta.Store, connection *pgx.Conn, id databaseID) error {
	var name *string
	err := connection.QueryRow(ctx, "SELECT max(datname::text) FROM pg_database WHERE oid::text = $1", id.oid).Scan(&name)
	if err != nil || name == nil {
		return err
	}
	config := connection.Config()
	config.Database = *name
	previous, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer previous.Close(ctx)
	const statement = "SELECT {meta}.close_database() FROM {meta}.store WHERE log = $1"
	_, err = previous.Exec(ctx, s.Expand(statement, "{meta}", pgtable.Quote(id.metadataSchema)), int(s.Options.Log))
	return err
}

// recordDatabases runs recordDatabase where the controller's record differs. histories has the confirmed shards of each
// of stores. The next call repeats a failure.
func (o *OwnershipConfirmer) recordDatabases(ctx context.Context, stores []*meta.Store, histories [][]shardHistory) {
	records, err := o.Witness.readStores(ctx)
	if err != nil {
		return
	}
	_ = meta.ForEachStore(stores, func(i int, s *meta.Store) error {
		recorded := records[s.Name].Database
		_, isAddressed := o.addressedStores.Load(s)
		if len(histories[i]) == 0 || isAddressed && histories[i][0].database == recorded {
			return nil
		}
		return o.recordDatabase(ctx, s, recorded)
	})
}

// recordDatabase brings a confirmed store and the controller's record of its database to the newer of the two.
func (o *OwnershipConfirmer) recordDatabase(ctx context.Context, s *meta.Store, recorded lifecycle.Database) error {
	ctx, cancel := context.WithTimeout(ctx, meta.PeerTimeout)
	defer cancel()
	var own storeDatabase
	err := s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) (err error) {
		const setAddress = `UPDATE {meta}.database_identity SET address = $1
			WHERE address <> $1 AND database_id = {meta}.get_database_id()`
		if _, err := connection.Exec(ctx, s.Expand(setAddress), s.Pools.GetAddress()); err != nil {
			return err
		}
		if own, err = readDatabase(ctx, s, connection); err != nil {
			return err
		}
		return adoptDatabase(ctx, s, connection, own.Database, recorded)
	})
	if err != nil {
		return err
	}
	o.addressedStores.Store(s, nil)
	if own.Database == recorded || recorded.Supersedes(own.Database) {
		return nil
	}
	return o.Witness.raiseStore(ctx, s, lifecycle.StoreRecord{Database: own.Database})
}
