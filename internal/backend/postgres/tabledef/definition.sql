-- Detects changes of the tables' definitions, which logical decoding does not report. The script is idempotent.

-- An earlier release has these for its one table.
DROP FUNCTION IF EXISTS {meta}.describe_table(), {meta}.describe_identities(), {meta}.list_file_nodes(),
  {meta}.has_dropped_expression(), {meta}.list_column_dependents(), {meta}.has_kept_columns(text, oid[]),
  {meta}.has_kept_rows(jsonb), {meta}.find_renamed_shard_key();

CREATE OR REPLACE FUNCTION {meta}.describe_table(target regclass) RETURNS text LANGUAGE sql STABLE SET search_path = pg_catalog AS $body$
  SELECT format('(%s), %s',
    (SELECT string_agg(format('%I %s%s', attname, format_type(atttypid, atttypmod),
        CASE WHEN attcollation NOT IN (0, '"default"'::regcollation) THEN ' COLLATE ' || attcollation::regcollation END), ', ' ORDER BY attnum)
      FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped),
    (SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p'))
  FROM pg_class c WHERE c.oid = target
$body$;

-- A column or a composite's field that is dropped and added again loses its values, and differs only in its number.
CREATE OR REPLACE FUNCTION {meta}.describe_identities(target regclass) RETURNS text LANGUAGE plpgsql STABLE AS $body$
BEGIN
  RETURN ({used_types} SELECT string_agg(format('%I %s', attname, attnum), ', ' ORDER BY attrelid, attnum) FROM pg_attribute
    WHERE attrelid = ANY(ARRAY(SELECT typrelid FROM used JOIN pg_type ON oid = type) || target::oid)
      AND attnum > 0 AND NOT attisdropped);
END
$body$;

-- Returns the file of each relation that has rows, by its OID, and the table's own OID.
CREATE OR REPLACE FUNCTION {meta}.list_file_nodes(target regclass) RETURNS jsonb LANGUAGE sql STABLE AS $body$
  SELECT jsonb_build_object('table', target::oid) || coalesce(jsonb_object_agg(oid, relfilenode), '{}')
  FROM {meta}.list_partition_tree(target) JOIN pg_class ON oid = relation WHERE relkind = 'r'
$body$;

-- Compares two results of list_file_nodes(). A partition that only one of them has is left out.
CREATE OR REPLACE FUNCTION {meta}.has_replaced_file(expected jsonb, actual jsonb) RETURNS boolean LANGUAGE sql IMMUTABLE AS $body$
  SELECT EXISTS (SELECT FROM jsonb_each(expected) WHERE actual -> key <> value)
$body$;

-- The one row continues {meta}.store. The next four columns are an earlier release's form of accepted_definition.
CREATE TABLE IF NOT EXISTS {meta}.accepted_storage (
  is_singleton boolean PRIMARY KEY DEFAULT true,
  file_nodes jsonb,
  column_count int,
  generated_columns int2[],
  column_dependents oid[],
  -- Whether guard_partitions() has run.
  has_partition_guard boolean NOT NULL DEFAULT false
);
INSERT INTO {meta}.accepted_storage (file_nodes, column_count) SELECT
  (SELECT jsonb_build_object(oid, file_node) FROM {meta}.store, {meta}.list_relations() JOIN pg_class ON oid = relation
    WHERE relkind = 'r' AND file_node IS NOT NULL ORDER BY oid LIMIT 1),
  (SELECT cardinality(string_to_array(column_versions, ' ')) FROM {meta}.store)
WHERE NOT EXISTS (SELECT FROM {meta}.accepted_storage);

-- What the stream expects of each table. find_table_alteration() fills a column that is NULL.
CREATE TABLE IF NOT EXISTS {meta}.accepted_definition (
  table_number int PRIMARY KEY,
  -- The results of describe_table() and describe_identities().
  description text NOT NULL,
  identities text,
  -- ALTER COLUMN TYPE ... USING can rewrite rows and keep the description. It changes both the xmin of a column and the
  -- result of list_file_nodes(), and harmless commands only one.
  column_versions text,
  file_nodes jsonb,
  -- The result of list_column_dependents() at the time of file_nodes.
  column_dependents oid[],
  -- The OID and the label of each enum value that a column can have. A rename changes rows without a log record.
  enum_labels text[],
  -- The highest attnum, and that of each generated column, when the definition was accepted.
  column_count int,
  generated_columns int2[],
  -- The names of the columns at that time.
  column_names text[],
  -- The types that the values contain.
  used_types oid[]
);

-- The one row has the result of compute_member_digest() under which no table was altered.
CREATE TABLE IF NOT EXISTS {meta}.unaltered_digest (is_singleton boolean PRIMARY KEY DEFAULT true, digest text);
INSERT INTO {meta}.unaltered_digest DEFAULT VALUES ON CONFLICT DO NOTHING;

INSERT INTO {meta}.accepted_definition SELECT 0, description, identities, column_versions, file_nodes, column_dependents,
  enum_labels, column_count, generated_columns FROM {meta}.store, {meta}.accepted_storage ON CONFLICT DO NOTHING;

CREATE OR REPLACE FUNCTION {meta}.get_accepted(target regclass) RETURNS SETOF {meta}.accepted_definition
LANGUAGE sql STABLE AS $body$
  SELECT accepted.* FROM {meta}.list_tables() JOIN {meta}.accepted_definition accepted USING (table_number) WHERE root = target
$body$;

CREATE OR REPLACE FUNCTION {meta}.has_dropped_expression(target regclass) RETURNS boolean LANGUAGE sql STABLE AS $body$
  SELECT EXISTS (SELECT FROM pg_attribute, {meta}.get_accepted(target)
    WHERE attrelid = target AND attnum = ANY(generated_columns) AND NOT attisdropped AND attgenerated = '')
$body$;

-- Returns the defaults and constraints of each column. ALTER TABLE creates them anew if it rewrites the column's values.
-- Column 0 has the TOAST tables, which any rewrite by ALTER TABLE replaces, and VACUUM FULL and CLUSTER keep.
CREATE OR REPLACE FUNCTION {meta}.list_column_dependents(target regclass) RETURNS TABLE (column_number int2, dependent oid) LANGUAGE sql STABLE AS $body$
  SELECT adnum, oid FROM pg_attrdef WHERE adrelid = target
  UNION ALL SELECT attnum, oid FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY(conkey)
  WHERE conrelid = target AND contype IN ('c', 'n') AND attgenerated = ''
  UNION ALL SELECT 0::int2, reltoastrelid FROM {meta}.list_partition_tree(target) JOIN pg_class ON oid = relation WHERE reltoastrelid <> 0
$body$;

-- Reports whether each column has either its accepted catalog row, or one of its accepted dependents.
CREATE OR REPLACE FUNCTION {meta}.has_kept_columns(target regclass, versions text, dependents oid[]) RETURNS boolean LANGUAGE sql STABLE AS $body$
  SELECT bool_and((xmin::text = split_part(versions, ' ', attnum)
    OR attnum IN (SELECT column_number FROM {meta}.list_column_dependents(target) WHERE dependent = ANY(dependents))) IS TRUE) IS TRUE
  FROM pg_attribute WHERE attrelid = target AND attnum > 0
$body$;

-- Reports whether each relation whose file differs from expected has a TOAST table that is among dependents.
CREATE OR REPLACE FUNCTION {meta}.has_kept_toast_tables(expected jsonb, dependents oid[]) RETURNS boolean LANGUAGE sql STABLE AS $body$
  SELECT bool_and(reltoastrelid = ANY(dependents)) IS TRUE FROM {meta}.list_relations() JOIN pg_class ON oid = relation
  WHERE expected ->> oid::text <> relfilenode::text
$body$;

-- Reports whether VACUUM FULL or CLUSTER has written each file that differs from expected. They also update the catalog
-- row of a column that was added with a default, but they keep the xmin of each row, and ALTER TABLE gives every row
-- its own. So the proof is a row from before expected was recorded, and none with the xmin of a column.
CREATE OR REPLACE FUNCTION {meta}.has_kept_rows(target regclass, expected jsonb) RETURNS boolean LANGUAGE plpgsql AS $body$
DECLARE
  leaf regclass;
  is_kept boolean;
BEGIN
  EXECUTE format('LOCK ONLY %s IN ACCESS SHARE MODE', target);
  FOR leaf IN SELECT relation FROM {meta}.list_relations() JOIN pg_class ON oid = relation
    WHERE expected ->> oid::text <> relfilenode::text
  LOOP
    EXECUTE format('SELECT bool_or(age(writer) > (SELECT age(xmin) FROM {meta}.accepted_definition WHERE table_number = $2))
        AND NOT bool_or(writer = ANY(ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = $1
          AND age(xmin) <= (SELECT age(xmin) FROM pg_class WHERE oid = $1))))
      FROM (SELECT xmin FROM %s LIMIT 10000) sample(writer)', leaf) INTO is_kept
      USING leaf, (SELECT table_number FROM {meta}.get_accepted(target));
    IF NOT is_kept THEN
      RETURN false;
    END IF;
  END LOOP;
  RETURN NOT {meta}.has_replaced_file(expected, jsonb_build_object('table', target::oid));
END
$body$;

-- Returns an accepted label of the shard key's enum that has another name now, or NULL.
CREATE OR REPLACE FUNCTION {meta}.find_renamed_shard_key(target regclass) RETURNS text LANGUAGE plpgsql STABLE AS $body$
BEGIN
  RETURN ({used_types} SELECT min(substr(label, strpos(label, ' ') + 1))
    FROM used JOIN pg_enum e ON enumtypid = type, {meta}.get_accepted(target), unnest(enum_labels) label
    WHERE column_name = (SELECT shard_key FROM {meta}.list_tables() WHERE root = target)
      AND starts_with(label, e.oid || ' ') AND label <> e.oid || ' ' || enumlabel);
END
$body$;

-- See pgtable.Mapping.FormatFunction.
CREATE OR REPLACE FUNCTION {meta}.format_value(value anyelement) RETURNS text LANGUAGE plpgsql STABLE STRICT {text_settings}
  AS 'BEGIN RETURN concat(value); END';

-- See revocation.go.
CREATE TABLE IF NOT EXISTS {meta}.known_grant (description text PRIMARY KEY, is_revoked_by_migration boolean NOT NULL DEFAULT false);

-- See relaxed.go.
CREATE TABLE IF NOT EXISTS {meta}.relaxed_constraint (
  table_name text,
  name text,
  definition text NOT NULL,
  is_foreign_key boolean NOT NULL,
  PRIMARY KEY (table_name, name)
);
