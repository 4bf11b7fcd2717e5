package postgres

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/postgres/pgtable"
)

// Problem is something that a store cannot support, or that the operator should know about.
type Problem struct {
	// IsBlocking prevents the installation.
	IsBlocking bool
	Message    string
	// Fix is SQL where there is any.
	Fix string
}

func (p Problem) String() string { return p.Message + "; fix: " + p.Fix }

// unlimitedWAL is blocking, because only the server can limit the slot of a splitter that has stopped.
var unlimitedWAL = Problem{true, "max_slot_wal_keep_size is -1, so a stopped splitter's slot would fill the disk; choose a size below the free space of pg_wal",
	"ALTER SYSTEM SET max_slot_wal_keep_size = '100GB'; SELECT pg_reload_conf()"}

// serverProblems selects Problems. $1 is true for a store with a log, and $2 and $3 are the texts of unlimitedWAL.
const serverProblems = `
SELECT is_blocking, message, fix FROM pg_roles me, LATERAL (VALUES
  (current_setting('server_version_num')::int < 160000, true, 'the server has version ' || current_setting('server_version'), 'upgrade to PostgreSQL 16 or later'),
  (current_setting('server_encoding') <> 'UTF8', true, 'the database has encoding ' || current_setting('server_encoding'), 'use a database with ENCODING ''UTF8'''),
  (current_setting('fsync') = 'off', false, 'fsync is off, so a power loss can lose acknowledged writes', 'ALTER SYSTEM SET fsync = on; SELECT pg_reload_conf()'),
  (NOT has_database_privilege(current_database(), 'CREATE'), true, 'the role cannot create the metadata schema',
    format('GRANT CREATE ON DATABASE %I TO %I', current_database(), current_user)),
  (NOT has_parameter_privilege('session_replication_role', 'SET'), true, 'the role cannot skip triggers for replicated rows',
    format('GRANT SET ON PARAMETER session_replication_role TO %I', current_user)),
  ($1 AND NOT (rolsuper OR rolreplication), true, 'the role cannot use replication slots', format('ALTER ROLE %I REPLICATION', current_user)),
  ($1 AND current_setting('wal_level') <> 'logical', true, 'wal_level is ' || current_setting('wal_level'), 'ALTER SYSTEM SET wal_level = logical; then restart the server'),
  ($1 AND current_setting('max_slot_wal_keep_size') = '-1', true, $2::text, $3::text),
  ($1 AND current_setting('synchronous_standby_names') LIKE '%*%', true, 'synchronous_standby_names has *, which would make commits wait for the splitter',
    'ALTER SYSTEM SET synchronous_standby_names to the names of the standbys')
) AS problem(is_present, is_blocking, message, fix) WHERE rolname = current_user AND is_present
UNION ALL SELECT false, format('publication %I is FOR ALL TABLES, so it gets the tables that start adds, and a subscriber that lacks them stops', pubname),
  'create the publication again with a list of tables or schemas, unless its subscribers ignore unknown tables' FROM pg_publication WHERE puballtables`

// tableProblems selects Problems of the user's table, whose OID is $1.
const tableProblems = `
SELECT is_blocking, message, fix FROM pg_class c, LATERAL (VALUES
  (relkind <> 'r' OR EXISTS (SELECT FROM pg_inherits WHERE c.oid IN (inhrelid, inhparent)), 'is not a plain table: partitions, inheritance and views are not supported',
    'split a plain table'),
  (relpersistence <> 'p', 'is not logged', format('ALTER TABLE %s SET LOGGED', c.oid::regclass)),
  (NOT pg_has_role(relowner, 'USAGE'), 'belongs to another role', format('GRANT %s TO %I', relowner::regrole, current_user)),
  (row_security_active(c.oid), 'has row security that would hide rows from the copy', format('ALTER ROLE %I BYPASSRLS', current_user)),
  (relhasrules, 'has rules', format('DROP RULE ... ON %s', c.oid::regclass))
) AS p(is_present, text, fix), LATERAL (SELECT true, format('table %s %s', c.oid::regclass, text)) AS m(is_blocking, message) WHERE c.oid = $1 AND is_present
UNION ALL SELECT true, format('column %I is a virtual generated column, which REPLICA IDENTITY FULL does not allow', attname),
  format('ALTER TABLE %s DROP COLUMN %I, and add it again as STORED', attrelid::regclass, attname)
  FROM pg_attribute WHERE attrelid = $1 AND attgenerated = 'v' AND NOT attisdropped
UNION ALL SELECT true, format('publication %I publishes the table without its generated columns, or with a column list, which REPLICA IDENTITY FULL does not allow', pubname),
  format('ALTER PUBLICATION %I: remove the column list, and SET (publish_generated_columns = stored)', pubname)
  FROM pg_publication p WHERE (pubupdate OR pubdelete) AND (EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = $1 AND prattrs IS NOT NULL)
    OR to_jsonb(p) ->> 'pubgencols' = 'n' AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = $1 AND attgenerated <> '' AND NOT attisdropped)
    AND $1 IN (SELECT relid FROM pg_get_publication_tables(pubname::text)))
UNION ALL SELECT true, format('primary key %I is deferrable, so the log can show two rows with one key', conname),
  format('ALTER TABLE %s DROP CONSTRAINT %I, ADD CONSTRAINT %2$I %s', conrelid::regclass, conname, regexp_replace(pg_get_constraintdef(oid), ' DEFERRABLE( INITIALLY DEFERRED)?$', ''))
  FROM pg_constraint WHERE conrelid = $1 AND contype = 'p' AND condeferrable
UNION ALL SELECT true, format('key column %I has a nondeterministic collation, so equal values can belong to different shards', attname),
  format('ALTER TABLE %s ALTER %I TYPE %s COLLATE "C"', attrelid::regclass, attname, format_type(atttypid, atttypmod))
  FROM pg_attribute JOIN pg_collation ON pg_collation.oid = attcollation WHERE attrelid = $1 AND NOT collisdeterministic
    AND (attname = $2::text OR attnum IN (SELECT unnest(conkey) FROM pg_constraint WHERE conrelid = $1 AND contype = 'p'))
UNION ALL (WITH RECURSIVE used(name, type, is_field) AS (
    SELECT attname, atttypid, false FROM pg_attribute WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
    UNION SELECT name, part.type, used.is_field OR part.is_field FROM used JOIN pg_type t ON t.oid = type, LATERAL (SELECT greatest(typelem, typbasetype), false
      UNION ALL SELECT atttypid, true FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped) part(type, is_field))
  SELECT true, format('column %I contains type %s, and so an OID that means something else in a shard''s database', name, min(type::regtype::text)),
    'store a large object as bytea, a catalog name as text, another oid as bigint, and a composite of user-defined types as jsonb'
  FROM used JOIN pg_type t ON t.oid = type WHERE CASE WHEN type >= 10000 THEN is_field ELSE typname ~ '^(oid$|reg)' END GROUP BY name)
UNION ALL SELECT tgenabled <> 'O', CASE tgenabled WHEN 'O' THEN format('trigger %I is not created on the shards, and a cutover is refused until they have it', tgname)
    ELSE format('trigger %I would fire a second time for the rows that the shards send back', tgname) END,
  CASE tgenabled WHEN 'O' THEN 'create it on each shard after start: ' || pg_get_triggerdef(oid)
    ELSE format('ALTER TABLE %s ENABLE TRIGGER %I', tgrelid::regclass, tgname) END
  FROM pg_trigger WHERE tgrelid = $1 AND NOT tgisinternal AND tgenabled <> 'D' AND tgname NOT LIKE 'tablesplit\_%'
UNION ALL SELECT false, format('constraint %I is not created on the shards, and a cutover is refused until they have it', conname), format('ALTER TABLE %s DROP CONSTRAINT %I, or create it on each shard after start', conrelid::regclass, conname)
  FROM pg_constraint WHERE (contype IN ('f', 'x') OR contype = 'c' AND NOT convalidated) AND $1 IN (conrelid, confrelid)
UNION ALL SELECT false, format('after cutover, index %s is unique only within a shard; a duplicate stops the stream to the total table', indexrelid::regclass),
  format('add %I to the index, or let only a sequence or a random generator fill it', $2::text)
  FROM pg_index WHERE indrelid = $1 AND indisunique AND (SELECT attnum FROM pg_attribute WHERE attrelid = $1 AND attname = $2::text) <> ALL (indkey)`

// Check returns the store's problems. It changes nothing.
func (s *Store) Check(ctx context.Context) (problems []Problem, err error) {
	err = s.connect(ctx, s.applicationPool, func(connection *pgx.Conn) (err error) {
		if problems, err = pgtable.QueryStructs[Problem](ctx, connection, serverProblems, s.hasLog(), unlimitedWAL.Message, unlimitedWAL.Fix); err != nil {
			return err
		}
		table, err := pgtable.Describe(ctx, connection, s.options.SchemaName, s.options.Schema.Definition().Table)
		var tableProblems []Problem
		switch isMissing := errors.Is(err, pgtable.ErrNotFound); {
		case isMissing && s.options.Log == change.TotalLog:
			tableProblems, err = []Problem{{true, err.Error(), "correct schema.table, or the source's url or schema"}}, nil
		case isMissing:
			err = nil
		case err != nil:
		case s.options.Log == change.TotalLog:
			tableProblems, err = s.checkTable(ctx, connection, table)
		default:
			var isInstalled bool
			if isInstalled, err = s.isInstalled(ctx, connection); !isInstalled {
				tableProblems = []Problem{{true, "table " + table.QuotedName() + " exists already, and tablesplit creates it", "DROP TABLE " + table.QuotedName() + ", or configure another schema"}}
			}
		}
		problems = append(problems, tableProblems...)
		return err
	})
	return problems, err
}

func (s *Store) checkTable(ctx context.Context, connection *pgx.Conn, table *pgtable.Table) ([]Problem, error) {
	shardKey, name := s.options.Schema.Definition().ShardKey, table.QuotedName()
	problems, err := pgtable.QueryStructs[Problem](ctx, connection, tableProblems, table.OID, shardKey)
	if err != nil {
		return nil, err
	}
	add := func(isBlocking bool, message, fix string) {
		problems = append(problems, Problem{isBlocking, message, fix})
	}
	if len(table.PrimaryKey) == 0 {
		add(true, "table "+name+" has no primary key", "ALTER TABLE "+name+" ADD PRIMARY KEY (...)")
		return problems, nil
	}
	mapping, err := pgtable.NewMapping(table, s.options.Schema)
	if err != nil {
		add(true, err.Error(), "make the schema in cluster.yaml match the table; cluster init --postgresql-source derives it")
		return problems, nil
	}
	if column := table.FindColumn(shardKey); !mapping.HasSQLShardKey() {
		add(true, fmt.Sprintf("shard key %q has type %s", shardKey, column.SQLType), "choose an integer, text, varchar or uuid column")
	} else if !column.IsNotNull {
		add(true, fmt.Sprintf("shard key %q may be NULL", shardKey), "ALTER TABLE "+name+" ALTER "+pgtable.Quote(shardKey)+" SET NOT NULL")
	}
	if table.NeedsScanIndex() && !table.HasScanIndex() {
		add(true, "the primary key's collation does not sort by bytes, so no index serves the copy's ranges",
			"CREATE INDEX CONCURRENTLY ON "+name+" ("+table.BuildScanOrder()+")")
	}
	for _, column := range table.Columns {
		if column.Sequence == "" {
			continue
		}
		var lastValue, maximum int64
		if err := connection.QueryRow(ctx, "SELECT last_value, seqmax FROM "+column.Sequence+", pg_sequence WHERE seqrelid = $1::text::regclass", column.Sequence).Scan(&lastValue, &maximum); err != nil {
			return nil, err
		}
		widen := "ALTER TABLE " + name + " ALTER " + pgtable.Quote(column.Name) + " TYPE bigint"
		switch values := column.GetSequenceRange(0, s.options.ShardCount); {
		case column.SequenceIncrement < 0 || lastValue >= column.GetSequenceLimit():
			add(true, fmt.Sprintf("sequence %s descends, or has passed %d, above which the shards issue values", column.Sequence, column.GetSequenceLimit()), widen)
		case maximum < column.GetSequenceLimit():
			add(true, fmt.Sprintf("sequence %s ends at %d, and the shards issue values from %d", column.Sequence, maximum, values.First),
				"ALTER SEQUENCE "+column.Sequence+" AS bigint NO MAXVALUE")
		case !strings.EqualFold(column.SQLType, "bigint"):
			add(false, fmt.Sprintf("each shard can issue only %d values of column %q", (values.Last-values.First+1)/column.SequenceIncrement, column.Name), widen)
		}
	}
	return problems, nil
}
