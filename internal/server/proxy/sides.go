package proxy

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/pgroute"
)

// allShards stands for every shard in a side check, and is the shard of the source's side.
const allShards = -1

// ShardLocation is where a shard's own tables are.
type ShardLocation struct {
	// Database has the hosts, the database and tablesplit's own credentials. Shards of one database share the pointer.
	Database *pgxpool.Config
	Schema   string
}

// Streams waits for the split's streams. A wait fails if the source may have lost a handoff, or is below one of epochs.
type Streams interface {
	// AwaitTotal returns once the total tables have what was committed before the call, except in heldTables (R26).
	AwaitTotal(ctx context.Context, epochs []uint32) (heldTables []string, err error)
	// ListHeldTables returns the tables of which the source holds back a row.
	ListHeldTables(ctx context.Context) ([]string, error)
	// AwaitReferences returns once each of shards that is cut over has the reference tables as of the call. nil is all.
	AwaitReferences(ctx context.Context, epochs []uint32, shards []int) error
}

// side is a place where the group's tables can be written: the source, or one shard's own tables. It is immutable.
type side struct {
	shard    int
	database *database
	schema   string
	// renamesSchema means that schema is not the source's, so that each statement's text has to name it.
	renamesSchema bool
	metadata      string
	// affinity is the side's position in database.sides plus 1, and 0 for the source.
	affinity int
	// checkQueries has the side check of each shard that the side can own.
	checkQueries map[int]string
}

func (s *side) isSource() bool { return s.shard == allShards }

func newSide(shard int, d *database, schema string, options *Options) *side {
	created := &side{
		shard: shard, database: d, schema: schema, renamesSchema: schema != options.Group.Schema,
		metadata:     pgx.Identifier{pgroute.GetMetadataSchema(schema, options.Table)}.Sanitize(),
		checkQueries: map[int]string{},
	}
	for checked := allShards; checked < len(options.Shards); checked++ {
		if checked == shard || created.isSource() {
			created.checkQueries[checked] = created.buildCheckQuery(checked)
		}
	}
	return created
}

// buildCheckQuery returns check_key for a shard's number, since a hint has no key. It fails unless the side is the
// shard's open write side, which it then stays until the transaction ends.
func (s *side) buildCheckQuery(shard int) string {
	argument := strconv.Itoa(shard)
	routing := fmt.Sprintf(" OR pg_catalog.set_config('%s.routed_key', '#%d', true) IS NULL",
		s.metadata[1:len(s.metadata)-1], shard)
	if shard == allShards {
		argument, routing = s.metadata+".all_shards()", ""
	}
	return fmt.Sprintf(
		"SELECT WHERE CASE WHEN %[1]s.is_known_open(%[2]s) THEN false ELSE NOT %[1]s.check_shard(%[2]s) END%[3]s",
		s.metadata, argument, routing)
}

// openSides creates the side of the source and of each shard, with a pool for each database.
func (p *Proxy) openSides() error {
	options := &p.options
	p.databases, p.sourceSide = []*database{p.database}, newSide(allShards, p.database, options.Group.Schema, options)
	schemas, serverCounts := map[*pgxpool.Config][]string{}, map[string]int{}
	for _, location := range options.Shards {
		if schemas[location.Database] == nil {
			serverCounts[getServerAddress(location.Database)]++
		}
		schemas[location.Database] = append(schemas[location.Database], location.Schema)
	}
	opened := map[*pgxpool.Config]*database{}
	for shard, location := range options.Shards {
		d := opened[location.Database]
		if d == nil {
			settings := location.Database.ConnConfig
			d = newDatabase(cmp.Or(settings.Database, settings.User), &settings.Config, options.Limits,
				conn.ComputeMaxSchemaCount(len(options.Group.ShardKeys)), &p.metrics)
			d.index, d.address = len(p.databases), getServerAddress(location.Database)
			d.siblingCount = serverCounts[d.address]
			d.shardShare = float64(len(schemas[location.Database])) / float64(len(options.Shards))
			var err error
			d.catalog, err = p.source.OpenShardDatabase(
				location.Database, options.Group.Schema, schemas[location.Database], d.closeOtherHosts)
			if err != nil {
				return err
			}
			d.listener = d.catalog.NewListener(p.relayNotification, p.endListeningSessions)
			opened[location.Database], p.databases = d, append(p.databases, d)
		}
		created := newSide(shard, d, location.Schema, options)
		p.shardSides, d.sides = append(p.shardSides, created), append(d.sides, created)
		created.affinity = len(d.sides)
	}
	for _, d := range p.databases[1:] {
		p.initializeReferenceState(d)
		d.proofsParse = encodeProofsParse(d.sides)
	}
	p.database.proofsParse = encodeProofsParse([]*side{p.sourceSide})
	return nil
}

func getServerAddress(database *pgxpool.Config) string {
	return fmt.Sprint(database.ConnConfig.Host, ":", database.ConnConfig.Port)
}
