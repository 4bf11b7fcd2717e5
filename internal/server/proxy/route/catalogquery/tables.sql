-- The tables $2 of the schema $1, as JSON for a list of route.Table. The numbers are those of route.ValueType.
WITH RECURSIVE tables AS (
  SELECT oid, relname FROM pg_class
  WHERE relname = ANY ($2::text[]) AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = $1::text)),
columns(relation, number, type, modifier) AS (
  SELECT attrelid, attnum, atttypid, atttypmod FROM pg_attribute
  WHERE attrelid IN (SELECT oid FROM tables) AND attnum > 0 AND NOT attisdropped
  UNION ALL SELECT relation, number, typbasetype, greatest(modifier, typtypmod)
  FROM columns JOIN pg_type ON oid = type WHERE typtype = 'd'),
defaults AS (
  SELECT adrelid, adnum, adbin::text AS tree, ARRAY(
    SELECT proname FROM regexp_matches(adbin::text, ':funcid ([0-9]+)', 'g') reference
      JOIN pg_proc ON oid = reference[1]::oid) AS functions
  FROM pg_attrdef WHERE adrelid IN (SELECT oid FROM tables) AND NOT EXISTS (
    SELECT FROM pg_attribute WHERE (attrelid, attnum) = (adrelid, adnum) AND attgenerated <> '')),
foreign_keys AS (
  SELECT conrelid, conname, convalidated, relname AS parent,
    array_agg(child.attname ORDER BY position) AS columns, array_agg(parent.attname ORDER BY position) AS parent_columns
  FROM pg_constraint JOIN tables ON tables.oid = confrelid
    CROSS JOIN unnest(conkey, confkey) WITH ORDINALITY numbers(child_number, parent_number, position)
    JOIN pg_attribute child ON (child.attrelid, child.attnum) = (conrelid, child_number)
    JOIN pg_attribute parent ON (parent.attrelid, parent.attnum) = (confrelid, parent_number)
  WHERE contype = 'f' GROUP BY conrelid, conname, convalidated, relname)
SELECT json_agg(json_build_object(
  'Name', relname,
  'Columns', (
    SELECT json_agg(json_build_object(
      'Name', attname, 'TypeOID', type::int8, 'TypeName', typname, 'DomainOID', nullif(atttypid, type)::int8,
      'IsNotNull', attnotnull AND NOT EXISTS (
        SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype = 'n' AND conkey[1] = attnum AND NOT convalidated),
      'IsComposite', typtype = 'c', 'HasComputedDefault', tree ~ '{OPEXPR |{CASEEXPR |{COALESCEEXPR |:funcformat [03] .*:funcformat [03] ',
      'MaxLength', CASE WHEN type = 'varchar'::regtype AND modifier > 4 THEN modifier - 4 END,
      'HasDefault', atthasdef OR attidentity <> '' OR EXISTS (
        SELECT FROM pg_type declared WHERE declared.oid = atttypid AND declared.typdefaultbin IS NOT NULL),
      'IsGenerated', attidentity <> ''
        OR functions && '{nextval,gen_random_uuid,uuidv4,uuidv7,uuid_generate_v1,uuid_generate_v1mc,uuid_generate_v4}',
      -- The operators 1 to 8 of a SQLValueFunction are CURRENT_TIME to LOCALTIMESTAMP(n).
      'UsesStartTime', functions && '{now,transaction_timestamp}' OR tree ~ 'SQLVALUEFUNCTION :op [1-8] ',
      'Scale', CASE WHEN type = 'numeric'::regtype AND modifier >= 4 THEN (modifier - 4) & 2047
        WHEN type IN ('timestamp'::regtype, 'timestamptz'::regtype) THEN coalesce(nullif(modifier, -1), 6) END,
      'Type', CASE
        WHEN NOT collisdeterministic THEN 0
        WHEN type IN ('int2'::regtype, 'int4'::regtype, 'int8'::regtype) THEN 1
        WHEN type IN ('text'::regtype, 'varchar'::regtype) THEN 2
        WHEN type = 'uuid'::regtype THEN 3
        WHEN type = 'bpchar'::regtype THEN 4
        WHEN typtype = 'e' THEN 5
        WHEN type = 'numeric'::regtype AND modifier >= 4 AND (modifier - 4) & 1024 = 0 THEN 6 -- No negative scale.
        WHEN type = 'bool'::regtype THEN 7
        WHEN type = 'date'::regtype THEN 8 END) ORDER BY number)
    FROM columns JOIN pg_attribute ON (attrelid, attnum) = (relation, number)
      JOIN pg_type ON pg_type.oid = type AND typtype <> 'd' LEFT JOIN pg_collation ON pg_collation.oid = attcollation
      LEFT JOIN defaults ON (adrelid, adnum) = (relation, number)
    WHERE relation = tables.oid),
  'MayReadReference', EXISTS (
    SELECT FROM pg_policy WHERE polrelid = tables.oid AND concat(polqual, polwithcheck) ~ ':relid |:funcid [0-9]{5}'),
  'ExemptRoles', ARRAY(SELECT rolname FROM policy_roles WHERE polrelid = tables.oid GROUP BY rolname HAVING bool_and(is_exempt)),
  'UniqueKeys', (
    SELECT json_agg(json_build_object('Name', relname, 'Columns', (
      SELECT json_agg(attname ORDER BY position) FROM unnest(indkey::int2[]) WITH ORDINALITY numbers(number, position)
        JOIN pg_attribute ON (attrelid, attnum) = (indrelid, number) WHERE position <= indnkeyatts))
      ORDER BY NOT indisprimary, indexrelid)
    FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid
    WHERE indrelid = tables.oid AND indisunique AND indisvalid AND indpred IS NULL AND indexprs IS NULL),
  'ForeignKeys', (
    SELECT json_agg(json_build_object('Columns', columns, 'Parent', parent, 'ParentColumns', parent_columns)
      ORDER BY conname)
    FROM foreign_keys WHERE conrelid = tables.oid AND convalidated),
  'Cascades', (
    SELECT json_agg(json_build_object('Child', child.relname, 'Event', CASE confdeltype WHEN 'c' THEN 4 ELSE 3 END))
    FROM pg_constraint JOIN tables child ON child.oid = conrelid WHERE confrelid = tables.oid AND confdeltype NOT IN ('a', 'r')),
  -- The one argument of the trigger that `prepare` adds is the name of a foreign key.
  'KeySourceColumns', (
    SELECT columns FROM pg_trigger JOIN foreign_keys ON conrelid = tgrelid
    WHERE tgrelid = tables.oid AND tgname = '~fill_shard_key'
      AND tgargs = convert_to(conname, getdatabaseencoding()) || decode('00', 'hex'))
) ORDER BY relname) FROM tables
