-- Follows pgtable.BuildUsedTypes, and selects the Problems of the user's table, whose OID is $1. $2 is the shard key,
-- and $3 and $4 are the table's PrimaryKey and HasLeafKeys. $5 is TableCheck.Role.
SELECT true, format('table %s %s', c.oid::regclass, text), fix
FROM pg_class c JOIN pg_catalog.pg_roles splitter ON rolname = coalesce(nullif($5::text, '')::name, current_user), LATERAL (VALUES
  (relkind NOT IN ('r', 'p'), 'is neither a plain nor a partitioned table', 'split a table whose rows are stored in this database'),
  (c.oid = $1 AND relispartition, 'is a partition', format('split table %s', pg_partition_root(c.oid))),
  (relkind = 'r' AND NOT relispartition AND EXISTS (SELECT FROM pg_inherits WHERE c.oid IN (inhrelid, inhparent)),
    'uses inheritance, under which no primary key holds', 'split a plain or a partitioned table'),
  (relpersistence <> 'p', 'is not logged', format('ALTER TABLE %s SET LOGGED', c.oid::regclass)),
  (NOT pg_has_role(rolname, relowner, 'USAGE'), 'belongs to another role', format('GRANT %s TO %I', relowner::regrole, rolname)),
  (c.oid = $1 AND relrowsecurity AND NOT (rolsuper OR rolbypassrls) AND (relforcerowsecurity OR NOT pg_has_role(rolname, relowner, 'USAGE')),
    'has row security that would hide rows from the copy', format('ALTER ROLE %I BYPASSRLS', rolname)),
  (EXISTS (SELECT FROM pg_rewrite WHERE ev_class = c.oid), 'has rules', format('DROP RULE ... ON %s', c.oid::regclass))
) AS problem(is_present, text, fix)
WHERE c.oid = ANY(ARRAY(SELECT relid FROM {partition_tree})) AND is_present

UNION ALL SELECT true,
  format('shard key %I has a nondeterministic collation, so equal values can belong to different shards', attname),
  format('ALTER TABLE %s ALTER %I TYPE %s COLLATE "C"', attrelid::regclass, attname, format_type(atttypid, atttypmod))
FROM pg_attribute JOIN pg_collation ON pg_collation.oid = attcollation
WHERE attrelid = $1 AND attname = $2::text AND NOT collisdeterministic

UNION ALL SELECT true, format('key column %I is generated, and the log has such columns only from version 18', attname),
  'upgrade to PostgreSQL 18 or later'
FROM pg_attribute WHERE attrelid = $1 AND attgenerated = 's' AND current_setting('server_version_num')::int < 180000
  AND (attname = $2::text OR attnum IN (SELECT unnest(conkey) FROM pg_constraint WHERE conrelid = $1 AND contype = 'p'))

UNION ALL SELECT true, format('column %I contains type %s, and so an OID that means something else in a shard''s database',
    column_name, min(type::regtype::text)),
  'store a large object as bytea, a catalog name as text, and another oid as bigint'
FROM used JOIN pg_type t ON t.oid = type WHERE type < 10000 AND typname ~ '^(oid$|reg)' AND typname <> 'regconfig'
GROUP BY column_name

UNION ALL SELECT true, format('partition %s lacks a primary key among the columns %s', c.oid::regclass, $3::text[]),
  'give it the primary key of the other partitions'
FROM pg_class c WHERE c.oid = ANY(ARRAY(SELECT relid FROM {partition_tree})) AND relkind = 'r'
  -- A key that was added to ONLY the root holds in no partition.
  AND ($4 OR c.oid <> $1 AND cardinality($3) > 0)
  AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p' AND NOT (condeferrable AND $4)
    AND conkey <@ ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = c.oid AND attname::text = ANY($3)))

UNION ALL SELECT true, format('partition %s has a deferrable primary key, and that of its table is not', leaf.indrelid::regclass),
  'detach it, replace its key with one that is NOT DEFERRABLE, and attach it again'
FROM pg_index leaf JOIN pg_index root ON root.indrelid = $1 AND root.indisprimary AND root.indimmediate
WHERE leaf.indrelid = ANY(ARRAY(SELECT relid FROM {partition_tree})) AND leaf.indisprimary AND NOT leaf.indimmediate

UNION ALL SELECT true, format('trigger %I would fire a second time for the replicated rows', tgname),
  format('ALTER TABLE %s ENABLE TRIGGER %I', tgrelid::regclass, tgname)
FROM pg_trigger t WHERE tgrelid = ANY(ARRAY(SELECT relid FROM {partition_tree}))
  AND NOT tgisinternal AND tgenabled IN ('A', 'R') AND tgname !~ '^[!~]?tablesplit_'
  AND NOT EXISTS (SELECT FROM pg_trigger parent WHERE parent.oid = t.tgparentid AND parent.tgenabled IN ('A', 'R'))
