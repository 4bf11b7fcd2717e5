package source

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

// descriptionMaxAge is the age at which a Description in use is read again.
const descriptionMaxAge = 5 * time.Second

// objectsQuery lists the types that initdb has not created, and the columns of the tables in the schemas $1. An object
// in one of those is named as if it were in the schema $2.
const objectsQuery = `SELECT t.oid, 0::int2, typcategory = 'A',
		format('%I.%I', CASE WHEN nspname = ANY($1) THEN $2::name ELSE nspname END, typname)
	FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace WHERE t.oid >= 16384 AND nspname !~ '^tablesplit_'
	UNION ALL SELECT attrelid, attnum, false, format('%I %I', relname, attname)
	FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_namespace n ON n.oid = relnamespace
	WHERE nspname = ANY($1) AND relkind IN ('r', 'p') AND attnum > 0 AND NOT attisdropped`

// ObjectID identifies a type, or a table's column if Column is not 0, within one database.
type ObjectID struct {
	OID    uint32
	Column int16
}

// Description is the part of a shard database's catalog that the proxy needs. It is immutable.
type Description struct {
	// ToSource and FromSource pair the objects that have one name in both databases.
	ToSource, FromSource map[ObjectID]ObjectID
	// ArrayTypes has this database's OIDs of the paired array types.
	ArrayTypes map[uint32]bool
	// Ranges and the source's SourceRanges are indexed by the table and the column.
	Ranges, SourceRanges map[[2]string][]SequenceRange
	readTime             int64
}

// ShardDatabase runs the proxy's own queries on a database that has shards.
type ShardDatabase struct {
	*Source
	source       *Source
	sourceSchema string
	schemas      []string
	reads        batcher[*Description]
	last         atomic.Pointer[Description]
	renewalTime  atomic.Int64
	blockerReads batcher[[]uint32]
}

// OpenShardDatabase returns a ShardDatabase without connecting. schemas has those of its shards.
func (s *Source) OpenShardDatabase(
	config *pgxpool.Config, sourceSchema string, schemas []string, onPrimaryChange func(address string),
) (*ShardDatabase, error) {
	config = config.Copy()
	config.MaxConnIdleTime, config.HealthCheckPeriod = 2*descriptionMaxAge, descriptionMaxAge
	opened, err := Open(Options{Database: config, OnPrimaryChange: onPrimaryChange})
	if err != nil {
		return nil, err
	}
	d := &ShardDatabase{Source: opened, source: s, sourceSchema: sourceSchema, schemas: schemas}
	d.reads.read = d.readDescription
	d.blockerReads.read = func() ([]uint32, error) { return queryValue[[]uint32](opened, migrationBlockersQuery) }
	return d, nil
}

// GetDescription returns the last Description without waiting. It is nil before the first read.
func (d *ShardDatabase) GetDescription() *Description {
	now := getUptime()
	if due := d.renewalTime.Load(); now > due && d.renewalTime.CompareAndSwap(due, now+int64(descriptionMaxAge)) {
		d.reads.requestRead()
	}
	return d.last.Load()
}

// ReadDescription returns a Description from after the call.
func (d *ShardDatabase) ReadDescription() (*Description, error) { return d.reads.awaitRead() }

// IsCurrent reports whether description is younger than the last DDL that has passed through this proxy.
func (d *ShardDatabase) IsCurrent(description *Description) bool {
	return description != nil && description.readTime > d.source.Catalog.changeTime.Load()
}

// migrationBlockersQuery starts at the backends of tablesplit's role that wait for the lock of ALTER TABLE.
const migrationBlockersQuery = `WITH RECURSIVE backends(pid) AS (
		SELECT pid FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE NOT granted AND locktype = 'relation'
			AND mode = 'AccessExclusiveLock' AND datname = current_database() AND usename = current_user
		UNION SELECT unnest(pg_blocking_pids(pid)) FROM backends)
	SELECT ARRAY(TABLE backends)`

// ListMigrationBlockers returns the process IDs for which a migration waits, directly or through others.
func (d *ShardDatabase) ListMigrationBlockers() ([]uint32, error) { return d.blockerReads.awaitRead() }

type object struct {
	ObjectID
	IsArray bool
	Name    string
}

func queryRows[Row any](source *Source, query string, arguments ...any) (result []Row, err error) {
	err = source.runQueries(func(ctx context.Context, connection *pgx.Conn) (err error) {
		rows, _ := connection.Query(ctx, query, arguments...) // CollectRows returns the error.
		result, err = pgx.CollectRows(rows, pgx.RowToStructByPos[Row])
		return err
	})
	return result, err
}

func (d *ShardDatabase) readDescription() (*Description, error) {
	read := &Description{
		ToSource: map[ObjectID]ObjectID{}, FromSource: map[ObjectID]ObjectID{}, ArrayTypes: map[uint32]bool{},
		readTime: getUptime(),
	}
	own, err := queryRows[object](d.Source, objectsQuery, d.schemas, d.sourceSchema)
	if err != nil {
		return nil, err
	}
	sources, err := queryRows[object](d.source, objectsQuery, []string{d.sourceSchema}, d.sourceSchema)
	if err != nil {
		return nil, err
	}
	if read.Ranges, err = d.readRanges(d.schemas); err != nil {
		return nil, err
	}
	if read.SourceRanges, err = d.source.readRanges([]string{d.sourceSchema}); err != nil {
		return nil, err
	}
	sourceIDs := map[string]ObjectID{}
	for _, entry := range sources {
		sourceIDs[entry.Name] = entry.ObjectID
	}
	for _, entry := range own {
		sourceID, isPaired := sourceIDs[entry.Name]
		if !isPaired {
			continue
		}
		read.ToSource[entry.ObjectID], read.FromSource[sourceID] = sourceID, entry.ObjectID
		if entry.IsArray {
			read.ArrayTypes[entry.OID] = true
		}
	}
	d.last.Store(read)
	return read, nil
}
