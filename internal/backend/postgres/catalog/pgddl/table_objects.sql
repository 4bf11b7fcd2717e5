-- Follows relationsClause, and selects the objects that belong to the table, in the order of creation.
-- $2 selects the objects of a combined copy instead of a shard's. $3 has the OIDs of the group's tables.
-- $4 is true for the source of a read-only copy, in which only the indexes that a foreign key needs are unique.
, table_column AS (
  SELECT a.*, format('ALTER TABLE %s ALTER %I ', name, attname) AS alteration, format(' on column "%s"', attname) AS suffix,
    pg_get_expr(adbin, adrelid) AS expression
  FROM relation r JOIN pg_attribute a ON attrelid = r.oid AND attnum > 0 AND NOT attisdropped
  LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum WHERE level = 0
), sequence_column AS (
  -- Each shard has a sequence of its own in the table's schema. columns.sql chooses the same one.
  SELECT table_column.*, sequence.*, replace(expression, format('''%s''', replace(source_name, '''', '''''')),
    '$sequence$' || shard_name || '$sequence$') AS shard_expression
  FROM table_column, LATERAL (SELECT seqrelid::regclass::text AS source_name, seqincrement,
      format('"{table schema}".%I', relname) AS shard_name
    FROM pg_sequence JOIN pg_class ON oid = seqrelid WHERE seqrelid = ANY(ARRAY(
      SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND refclassid = classid AND refobjid = attrelid
        AND refobjsubid = attnum AND deptype = 'i'
      UNION ALL SELECT refobjid FROM pg_attrdef d JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid
        WHERE adrelid = attrelid AND adnum = attnum AND refclassid = 'pg_class'::regclass))
    ORDER BY 1 LIMIT 1) sequence
), column_expression(name, expression) AS (
  SELECT CASE t.attgenerated WHEN '' THEN 'DEFAULT' ELSE 'the type or generation expression' END || t.suffix,
    coalesce(shard_expression, t.expression) FROM table_column t LEFT JOIN sequence_column USING (attnum)
  WHERE t.expression IS NOT NULL
), property(name, definition, statement, is_optional, is_in_combined) AS (
  SELECT 'the type or generation expression' || suffix,
    concat_ws(' ', format_type(atttypid, atttypmod), CASE WHEN attgenerated <> '' THEN expression END), '', false, false
    FROM table_column
  UNION ALL SELECT 'DEFAULT' || suffix, 'DEFAULT ' || shard_expression,
    format('DO $default$BEGIN %sSET DEFAULT %s; EXCEPTION WHEN undefined_table THEN END$default$', alteration, shard_expression),
    false, false FROM sequence_column WHERE expression ~ 'nextval\('
  UNION ALL SELECT 'the increment of the sequence' || suffix, seqincrement::text,
    format('ALTER SEQUENCE IF EXISTS %s INCREMENT %s', shard_name, seqincrement), false, false FROM sequence_column
  UNION ALL SELECT 'DEFAULT' || suffix, 'DEFAULT ' || coalesce(expression, 'NULL'),
    alteration || 'DROP IDENTITY IF EXISTS; ' || alteration || coalesce('SET DEFAULT ' || expression, 'DROP DEFAULT'), false, false
    FROM table_column WHERE attgenerated = '' AND attidentity = '' AND coalesce(expression, '') !~ 'nextval\('
  UNION ALL SELECT 'a sequence' || suffix, attidentity::text,
    coalesce(alteration || 'SET GENERATED ' || CASE attidentity WHEN 'a' THEN 'ALWAYS' WHEN 'd' THEN 'BY DEFAULT' END, ''), false, false
    FROM table_column WHERE attidentity <> '' OR expression ~ 'nextval\('
  UNION ALL SELECT 'NOT NULL' || suffix, is_set::text,
    alteration || CASE WHEN is_set THEN 'SET' ELSE 'DROP' END || ' NOT NULL', false, true
    FROM table_column, LATERAL (SELECT attnotnull AND NOT EXISTS (SELECT FROM pg_constraint
      WHERE conrelid = attrelid AND contype = 'n' AND conkey = ARRAY[attnum] AND NOT convalidated)) state(is_set)
  UNION ALL SELECT 'the storage' || suffix, settings, alteration || settings, true, true FROM table_column,
    format('SET STORAGE %s, ALTER %I SET COMPRESSION %s',
      CASE attstorage WHEN 'p' THEN 'PLAIN' WHEN 'm' THEN 'MAIN' WHEN 'e' THEN 'EXTERNAL' ELSE 'EXTENDED' END, attname,
      CASE attcompression WHEN 'l' THEN 'lz4' WHEN 'p' THEN 'pglz' ELSE 'DEFAULT' END) settings WHERE attlen = -1
  UNION ALL SELECT 'the statistics target' || suffix, attstattarget::text,
    alteration || 'SET STATISTICS ' || attstattarget, true, true
    FROM table_column WHERE attstattarget >= 0
  UNION ALL SELECT 'the planner''s parameters' || suffix, settings,
    format('%sSET (%s)', alteration, settings), true, true
    FROM table_column, array_to_string(attoptions, ', ') settings WHERE attoptions IS NOT NULL
  UNION ALL SELECT 'the storage parameters' || suffix, settings, format('ALTER TABLE %s SET (%s)', name, settings), true,
    level = 0 FROM relation, LATERAL (SELECT string_agg(format('%I = %L', option_name, option_value), ', ')
      FROM pg_options_to_table(reloptions)) parameters(settings) WHERE reloptions IS NOT NULL
  UNION ALL SELECT 'the name of the primary key', conname::text, 'DO ' || quote_literal(format('BEGIN EXECUTE (SELECT '
      'format(''ALTER TABLE %%s RENAME CONSTRAINT %%I TO %%I'', conrelid::regclass, conname, %L) FROM pg_constraint WHERE contype = ''p'' '
      'AND conrelid = (SELECT typrelid FROM pg_type WHERE oid = pg_typeof(NULL::%s))); END', conname, name)), false, false
    FROM relation r JOIN pg_constraint ON conrelid = r.oid AND contype = 'p' WHERE level = 0
  -- A failed concurrent build can leave an index that rejects new duplicates, and that no shard could build.
  UNION ALL SELECT format('unique index "%s"%s, which is invalid and must be dropped or rebuilt on the source', i.relname, suffix),
    '', '', false, false FROM relation r JOIN pg_index ON indrelid = r.oid AND indisunique AND indisready AND NOT indisvalid
    JOIN pg_class i ON i.oid = indexrelid
  UNION ALL SELECT 'ENABLE ROW LEVEL SECURITY' || suffix, relrowsecurity::text,
    format('ALTER TABLE %s %s ROW LEVEL SECURITY', name, CASE WHEN relrowsecurity THEN 'ENABLE' ELSE 'DISABLE' END),
    false, level = 0 FROM relation
  UNION ALL SELECT 'FORCE ROW LEVEL SECURITY' || suffix, relforcerowsecurity::text,
    format('ALTER TABLE %s %s FORCE ROW LEVEL SECURITY', name, CASE WHEN NOT relforcerowsecurity THEN 'NO' END),
    false, false FROM relation
  -- tablesplit's role must keep the owner's privileges. If it cannot, the source's owner gets grants instead.
  -- A new owner needs CREATE on the table's schema, which the documented set-up grants only to tablesplit's role.
  UNION ALL SELECT 'the owner' || suffix, relowner::regrole::text,
    CASE WHEN pg_get_userbyid(relowner) <> current_user THEN 'DO ' || quote_literal(format(
      'BEGIN IF pg_has_role(%L, ''USAGE'') THEN ALTER TABLE %s OWNER TO %1$I; END IF; '
      'EXCEPTION WHEN insufficient_privilege THEN CREATE SCHEMA tablesplit_transfer; GRANT CREATE ON SCHEMA tablesplit_transfer TO %1$I; '
      'ALTER TABLE %2$s SET SCHEMA tablesplit_transfer; ALTER TABLE tablesplit_transfer.%3$I OWNER TO %1$I; '
      'ALTER TABLE tablesplit_transfer.%3$I SET SCHEMA "{table schema}"; DROP SCHEMA tablesplit_transfer; END',
      pg_get_userbyid(relowner), name, relname))
    END, true, false FROM relation
), user_trigger AS (
  SELECT t.oid, tgname, tgrelid, tgenabled, name, level, suffix, {is_trigger_enabled} AS is_enabled,
    replace(pg_get_triggerdef(t.oid), format(' ON %s ', r.oid::regclass), format(' ON %s ', name)) AS definition
  FROM relation r JOIN pg_trigger t ON tgrelid = r.oid AND NOT tgisinternal AND tgparentid = 0
  WHERE tgname !~ '^[!~]?tablesplit_'
), disabled_clone AS (
  SELECT t.oid AS trigger_oid, tgname, relname, is_enabled,
    format('ALTER TABLE "{table schema}".%I DISABLE TRIGGER %I', relname, tgname) AS statement
  FROM user_trigger t, LATERAL {trigger_clones} WHERE clone.tgenabled = 'D'
), column_override AS (
  -- What a partition's column has instead of its parent's.
  SELECT format('%s on column "%s"%s', kind, a.attname, r.suffix) AS name, level, clause, reversal, own,
    format('ALTER TABLE %s ALTER %I ', r.name, a.attname) AS alteration
  FROM relation r JOIN pg_inherits ON inhrelid = r.oid
  JOIN pg_attribute a ON a.attrelid = r.oid AND a.attnum > 0 AND NOT a.attisdropped
  JOIN pg_attribute parent ON parent.attrelid = inhparent AND parent.attname = a.attname,
  LATERAL (SELECT (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE a.atthasdef AND adrelid = r.oid AND adnum = a.attnum),
    (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE parent.atthasdef AND adrelid = inhparent AND adnum = parent.attnum)
    OFFSET 0) defaults(own, inherited),
  LATERAL (SELECT 'NOT NULL', 'SET NOT NULL', 'DROP NOT NULL' WHERE a.attnotnull AND NOT parent.attnotnull
      AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = r.oid AND contype = 'n' AND conkey = ARRAY[a.attnum] AND NOT convalidated)
    UNION ALL SELECT 'DEFAULT', coalesce('SET DEFAULT ' || own, 'DROP DEFAULT'), coalesce('SET DEFAULT ' || inherited, 'DROP DEFAULT')
    WHERE own IS DISTINCT FROM inherited AND a.attgenerated = '' AND concat(own, inherited) !~ 'nextval\('
  ) override(kind, clause, reversal)
), secondary_index AS (
  SELECT r.name AS table_name, r.relkind = 'p' AS is_partitioned, r.level, r.suffix, indexrelid, i.relname,
    is_unique, is_referenced, c.oid AS constraint_oid, format('"{table schema}".%I', i.relname) AS name,
    concat('CREATE ', CASE WHEN is_unique THEN 'UNIQUE ' END, 'INDEX') AS command,
    substring(pg_get_indexdef(indexrelid) FROM ' (USING .*)$') AS method,
    CASE WHEN condeferred THEN 'INITIALLY DEFERRED' WHEN condeferrable THEN 'DEFERRABLE' END AS deferrability
  FROM relation r JOIN pg_index ON indrelid = r.oid AND indisvalid AND NOT indisexclusion AND NOT indisprimary
  JOIN pg_class i ON i.oid = indexrelid AND NOT i.relispartition
  CROSS JOIN LATERAL (SELECT EXISTS (SELECT FROM pg_constraint WHERE contype = 'f' AND conindid = indexrelid
    AND coalesce(pg_partition_root(conrelid), conrelid) = ANY($3::oid[]))) keys(is_referenced)
  CROSS JOIN LATERAL (SELECT indisunique AND NOT $2 AND (is_referenced OR NOT $4)) uniqueness(is_unique)
  LEFT JOIN pg_constraint c ON conrelid = r.oid AND conindid = indexrelid AND contype = 'u' AND is_unique
)
SELECT object FROM (
  -- An Installer never drops a partition, which may have rows.
  SELECT 1 AS rank, r.level, false AS is_in_combined, jsonb_build_object('Name', format('partition "%s"', r.relname),
    'Phase', 'table', 'Definition', definition, 'Create', ARRAY[format('CREATE TABLE %s %s', r.name, definition)],
    'Expressions', ARRAY(SELECT pg_get_expr(partexprs, partrelid) FROM pg_partitioned_table
      WHERE partrelid = r.oid AND partexprs IS NOT NULL), 'Scope', r.name
  ) AS object
  FROM relation r JOIN pg_inherits ON inhrelid = r.oid JOIN relation parent ON parent.oid = inhparent,
    concat_ws(' ', 'PARTITION OF', parent.name, pg_get_expr(r.relpartbound, r.oid),
      'PARTITION BY ' || pg_get_partkeydef(r.oid)) definition

  UNION ALL SELECT 2, 0, is_in_combined, jsonb_build_object('Name', name, 'Phase', 'table', 'Definition', definition,
    'Create', array_remove(ARRAY[statement], NULL), 'IsOptional', is_optional,
    'Expressions', array_remove(ARRAY[expression], NULL), 'Scope', (SELECT name FROM relation WHERE level = 0))
  FROM property LEFT JOIN column_expression USING (name)

  -- The comment lets an Installer revert an override that the source no longer has.
  UNION ALL SELECT 2, level, false, jsonb_build_object('Name', name, 'Phase', 'table', 'Definition', clause,
    'Create', ARRAY[alteration || clause], 'Drop', alteration || reversal, 'Comment', 'Created by tablesplit',
    'Expressions', ARRAY(SELECT own WHERE clause ^@ 'SET DEFAULT'))
  FROM column_override

  -- An index on a partitioned table cannot be built concurrently, but it attaches the equal indexes of its partitions.
  UNION ALL SELECT 3, level, level = 0, jsonb_build_object(
    'Name', format('%sindex "%s"%s', CASE WHEN is_unique THEN 'unique ' END, relname, suffix), 'IsOptional', NOT is_unique,
    'Phase', CASE WHEN is_referenced
      -- With a virtual column, only an index can be the replica identity.
      OR is_unique AND EXISTS (SELECT FROM table_column WHERE attgenerated = 'v') THEN 'table' ELSE 'indexes' END,
    'Definition', concat_ws(' ', method, constraint_oid IS NOT NULL, deferrability), 'IndexBuilds', builds,
    'Create', coalesce(attachments, '{}') || CASE WHEN NOT is_partitioned OR $2 THEN '{}'
      WHEN constraint_oid IS NULL THEN ARRAY[format('%s %I ON %s %s', command, relname, table_name, method)]
      ELSE ARRAY[format('ALTER TABLE %s ADD CONSTRAINT %I %s', table_name, relname, pg_get_constraintdef(constraint_oid))] END,
    'Drop', CASE WHEN constraint_oid IS NULL THEN 'DROP INDEX IF EXISTS ' || name
      ELSE format('ALTER TABLE IF EXISTS %s DROP CONSTRAINT %I', table_name, relname) END,
    'Address', 'INDEX ' || name, 'Comment', obj_description(indexrelid, 'pg_class'),
    'Expressions', {index_expressions}, 'Scope', table_name)
  FROM secondary_index i, CAST(indexrelid AS oid) index_oid, LATERAL (
    SELECT jsonb_agg(jsonb_build_object('Name', format('"{table schema}".%I', leaf.relname), 'Command', command,
        'Table', r.name, 'Arguments', format('%I ON %s %s', leaf.relname, r.name, method))),
      array_agg(format('ALTER TABLE %s ADD UNIQUE USING INDEX %I %s', r.name, leaf.relname, deferrability))
        FILTER (WHERE constraint_oid IS NOT NULL)
    FROM (SELECT i.indexrelid WHERE NOT is_partitioned OR $2
      UNION SELECT relid FROM {index_tree} WHERE isleaf AND NOT $2) built(oid)
    JOIN pg_class leaf USING (oid) JOIN pg_index x ON x.indexrelid = leaf.oid JOIN relation r ON r.oid = x.indrelid
  ) leaves(builds, attachments)

  -- Sinks skip foreign keys, and an exclusion constraint cannot be built concurrently, so both precede the load.
  UNION ALL SELECT 4, level, level = 0 AND contype = 'c' AND convalidated, jsonb_build_object(
    'Name', format('constraint "%s"%s', conname, suffix), 'Phase', CASE WHEN convalidated THEN 'table' ELSE 'cutover' END,
    'Definition', regexp_replace(definition, ' NOT VALID$', ''),
    'Create', ARRAY[format('ALTER TABLE %s ADD CONSTRAINT %I %s', name, conname, definition)],
    'Drop', format('ALTER TABLE IF EXISTS %s DROP CONSTRAINT %I', name, conname),
    'Address', format('CONSTRAINT %I ON %s', conname, name), 'Comment', obj_description(c.oid, 'pg_constraint'),
    'Expressions', CASE contype WHEN 'c' THEN ARRAY[pg_get_expr(conbin, conrelid)]
      WHEN 'x' THEN {index_expressions} END,
    'Scope', name)
  FROM relation r JOIN pg_constraint c ON conrelid = r.oid AND coninhcount = 0 AND conparentid = 0,
    CAST(conindid AS oid) index_oid,
    replace(pg_get_constraintdef(c.oid), format(' REFERENCES %s(', $1::regclass),
      format(' REFERENCES %s(', (SELECT name FROM relation WHERE level = 0))) definition
  WHERE contype IN ('c', 'x', 'f') OR contype = 'p' AND level > 0 OR contype = 'n' AND NOT convalidated
    OR contype = 'u' AND (SELECT indisexclusion FROM pg_index WHERE indexrelid = conindid)

  -- A migration adds a constraint as NOT VALID, because the table's rows may have yet to get the source's changes.
  UNION ALL SELECT 4, level, level = 0 AND contype = 'c', jsonb_build_object('Phase', 'indexes', 'IsOptional', true,
    'Name', format('the validation of constraint "%s"%s', conname, suffix),
    'Create', ARRAY[format('ALTER TABLE %s VALIDATE CONSTRAINT %I', name, conname)])
  FROM relation r JOIN pg_constraint ON conrelid = r.oid AND coninhcount = 0 AND conparentid = 0
  WHERE contype IN ('c', 'f') AND convalidated

  UNION ALL SELECT 4, level, level = 0, jsonb_build_object('Name', format('statistics "%s"%s', stxname, suffix),
    'Phase', 'table', 'IsOptional', true, 'Definition', definition,
    'Expressions', pg_get_statisticsobjdef_expressions(s.oid),
    'Scope', name, 'Create', ARRAY[format('CREATE %s %s FROM %s', address, definition, name)],
    'Drop', 'DROP ' || address, 'Address', address, 'Comment', obj_description(s.oid, 'pg_statistic_ext'))
  FROM relation r JOIN pg_statistic_ext s ON stxrelid = r.oid,
    format('STATISTICS "{table schema}".%I', stxname) address,
    LATERAL (SELECT concat('(' || string_agg(kind, ', ' ORDER BY kind) || ') ', 'ON ',
      pg_get_statisticsobjdef_columns(s.oid))
      FROM (VALUES ('d', 'ndistinct'), ('f', 'dependencies'), ('m', 'mcv')) known(code, kind)
      WHERE code = ANY(stxkind::text[])) statistics(definition)

  UNION ALL SELECT 5, level, false, jsonb_build_object('Name', format('trigger "%s"%s', tgname, suffix), 'Phase', 'access',
    'Definition', array_to_string(statements, '; '), 'Create', statements, 'Drop', format('DROP TRIGGER %I ON %s', tgname, name),
    'Address', format('TRIGGER %I ON %s', tgname, name), 'Comment', obj_description(oid, 'pg_trigger'),
    'IsDisabled', NOT is_enabled, 'Scope', format('%1$s old, %1$s new', name),
    'Expressions', regexp_match(definition, ' FOR EACH (?:ROW|STATEMENT) WHEN \((.*)\) EXECUTE FUNCTION '))
  FROM user_trigger t, array_prepend(definition,
    ARRAY(SELECT statement FROM disabled_clone WHERE trigger_oid = t.oid ORDER BY relname)) statements

  -- A new partition gets only the objects that are named after it.
  UNION ALL SELECT 6, 0, false, jsonb_build_object('Phase', 'access', 'Create', ARRAY[statement], 'IsDisabled', NOT is_enabled,
    'Name', format('DISABLE TRIGGER "%s" of partition "%s"', tgname, relname)) FROM disabled_clone

  UNION ALL SELECT 6, level, false, jsonb_build_object('Name', format('policy "%s"%s', polname, suffix), 'Phase', 'access',
    'Definition', definition, 'Create', ARRAY[definition], 'Drop', format('DROP POLICY %I ON %s', polname, name),
    'Address', format('POLICY %I ON %s', polname, name), 'Comment', obj_description(p.oid, 'pg_policy'),
    'Expressions', array_remove(ARRAY[pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)], NULL),
    'Scope', name)
  FROM relation r JOIN pg_policy p ON polrelid = r.oid, concat_ws(' ', format('CREATE POLICY %I ON %s', polname, name),
    CASE WHEN NOT polpermissive THEN 'AS RESTRICTIVE' END, 'FOR',
    CASE polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE' WHEN 'd' THEN 'DELETE' ELSE 'ALL' END,
    'TO ' || (SELECT string_agg(role::regrole::text, ', ' ORDER BY pg_get_userbyid(role)) FROM unnest(polroles) role
      WHERE role <> 0),
    'USING (' || pg_get_expr(polqual, polrelid) || ')', 'WITH CHECK (' || pg_get_expr(polwithcheck, polrelid) || ')'
  ) definition
) objects WHERE is_in_combined OR NOT $2 ORDER BY rank, level, object ->> 'Name' COLLATE "C"
