-- Detects changes of the table's definition, which logical decoding does not report. The script is idempotent.

CREATE OR REPLACE FUNCTION {meta}.describe_table() RETURNS text LANGUAGE sql STABLE SET search_path = pg_catalog AS $body$
  SELECT format('(%s), %s',
    (SELECT string_agg(format('%I %s%s', attname, format_type(atttypid, atttypmod),
        CASE WHEN attcollation NOT IN (0, '"default"'::regcollation) THEN ' COLLATE ' || attcollation::regcollation END), ', ' ORDER BY attnum)
      FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped),
    (SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p'))
  FROM pg_class c WHERE c.oid = to_regclass({table_literal})
$body$;

-- A column or a composite's field that is dropped and added again loses its values, and differs only in its number.
CREATE OR REPLACE FUNCTION {meta}.describe_identities() RETURNS text LANGUAGE plpgsql STABLE AS $body$
BEGIN
  RETURN ({used_types} SELECT string_agg(format('%I %s', attname, attnum), ', ' ORDER BY attrelid, attnum) FROM pg_attribute
    WHERE attrelid = ANY(ARRAY(SELECT typrelid FROM used JOIN pg_type ON oid = type) || to_regclass({table_literal})::oid)
      AND attnum > 0 AND NOT attisdropped);
END
$body$;

-- Returns the file of each relation that has rows, by its OID, and the table's own OID.
CREATE OR REPLACE FUNCTION {meta}.list_file_nodes() RETURNS jsonb LANGUAGE sql STABLE AS $body$
  SELECT jsonb_build_object('table', to_regclass({table_literal})::oid) || coalesce(jsonb_object_agg(oid, relfilenode), '{}')
  FROM {meta}.list_relations() JOIN pg_class ON oid = relation WHERE relkind = 'r'
$body$;

-- Compares two results of list_file_nodes(). A partition that only one of them has is left out.
CREATE OR REPLACE FUNCTION {meta}.has_replaced_file(expected jsonb, actual jsonb) RETURNS boolean LANGUAGE sql IMMUTABLE AS $body$
  SELECT EXISTS (SELECT FROM jsonb_each(expected) WHERE actual -> key <> value)
$body$;

-- The one row continues {meta}.store. find_alteration() fills a column that is NULL.
CREATE TABLE IF NOT EXISTS {meta}.accepted_storage (
  is_singleton boolean PRIMARY KEY DEFAULT true,
  -- The result of list_file_nodes() that the stream expects. It replaces store.file_node, which has only the first file.
  file_nodes jsonb,
  -- The highest attnum, and that of each generated column, when the definition was accepted.
  column_count int,
  generated_columns int2[],
  -- The result of list_column_dependents() at the time of file_nodes.
  column_dependents oid[],
  -- Whether guard_partitions() has run.
  has_partition_guard boolean NOT NULL DEFAULT false
);
INSERT INTO {meta}.accepted_storage (file_nodes, column_count) SELECT
  (SELECT jsonb_build_object(oid, file_node) FROM {meta}.store, {meta}.list_relations() JOIN pg_class ON oid = relation
    WHERE relkind = 'r' AND file_node IS NOT NULL ORDER BY oid LIMIT 1),
  (SELECT cardinality(string_to_array(column_versions, ' ')) FROM {meta}.store)
WHERE NOT EXISTS (SELECT FROM {meta}.accepted_storage);

CREATE OR REPLACE FUNCTION {meta}.has_dropped_expression() RETURNS boolean LANGUAGE sql STABLE AS $body$
  SELECT EXISTS (SELECT FROM pg_attribute, {meta}.accepted_storage
    WHERE attrelid = to_regclass({table_literal}) AND attnum = ANY(generated_columns) AND NOT attisdropped AND attgenerated = '')
$body$;

-- Returns the defaults and constraints of each column. ALTER TABLE creates them anew if it rewrites the column's values.
-- Column 0 has the TOAST tables, which any rewrite by ALTER TABLE replaces, and VACUUM FULL and CLUSTER keep.
CREATE OR REPLACE FUNCTION {meta}.list_column_dependents() RETURNS TABLE (column_number int2, dependent oid) LANGUAGE sql STABLE AS $body$
  SELECT adnum, oid FROM pg_attrdef WHERE adrelid = to_regclass({table_literal})
  UNION ALL SELECT attnum, oid FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY(conkey)
  WHERE conrelid = to_regclass({table_literal}) AND contype IN ('c', 'n') AND attgenerated = ''
  UNION ALL SELECT 0::int2, reltoastrelid FROM {meta}.list_relations() JOIN pg_class ON oid = relation WHERE reltoastrelid <> 0
$body$;

-- Reports whether each column has either its accepted catalog row, or one of its accepted dependents.
CREATE OR REPLACE FUNCTION {meta}.has_kept_columns(versions text, dependents oid[]) RETURNS boolean LANGUAGE sql STABLE AS $body$
  SELECT bool_and((xmin::text = split_part(versions, ' ', attnum)
    OR attnum IN (SELECT column_number FROM {meta}.list_column_dependents() WHERE dependent = ANY(dependents))) IS TRUE) IS TRUE
  FROM pg_attribute WHERE attrelid = to_regclass({table_literal}) AND attnum > 0
$body$;

-- Reports whether each relation whose file differs from expected has a TOAST table that is among dependents.
CREATE OR REPLACE FUNCTION {meta}.has_kept_toast_tables(expected jsonb, dependents oid[]) RETURNS boolean LANGUAGE sql STABLE AS $body$
  SELECT bool_and(reltoastrelid = ANY(dependents)) IS TRUE FROM {meta}.list_relations() JOIN pg_class ON oid = relation
  WHERE expected ->> oid::text <> relfilenode::text
$body$;

-- Reports whether VACUUM FULL or CLUSTER has written each file that differs from expected. They also update the catalog
-- row of a column that was added with a default, but they keep the xmin of each row, and ALTER TABLE gives every row
-- its own. So the proof is a row from before expected was recorded, and none with the xmin of a column.
CREATE OR REPLACE FUNCTION {meta}.has_kept_rows(expected jsonb) RETURNS boolean LANGUAGE plpgsql AS $body$
DECLARE
  leaf regclass;
  is_kept boolean;
BEGIN
  LOCK ONLY {table} IN ACCESS SHARE MODE;
  FOR leaf IN SELECT relation FROM {meta}.list_relations() JOIN pg_class ON oid = relation
    WHERE expected ->> oid::text <> relfilenode::text
  LOOP
    EXECUTE format('SELECT bool_or(age(writer) > (SELECT age(xmin) FROM {meta}.accepted_storage))
        AND NOT bool_or(writer = ANY(ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = $1
          AND age(xmin) <= (SELECT age(xmin) FROM pg_class WHERE oid = $1))))
      FROM (SELECT xmin FROM %s LIMIT 10000) sample(writer)', leaf) INTO is_kept USING leaf;
    IF NOT is_kept THEN
      RETURN false;
    END IF;
  END LOOP;
  RETURN NOT {meta}.has_replaced_file(expected, jsonb_build_object('table', to_regclass({table_literal})::oid));
END
$body$;

-- Returns an accepted label of the shard key's enum that has another name now, or NULL.
CREATE OR REPLACE FUNCTION {meta}.find_renamed_shard_key() RETURNS text LANGUAGE plpgsql STABLE AS $body$
BEGIN
  RETURN ({used_types} SELECT min(substr(label, strpos(label, ' ') + 1))
    FROM used JOIN pg_enum e ON enumtypid = type, {meta}.store, unnest(enum_labels) label
    WHERE column_name = {shard_key_literal} AND starts_with(label, e.oid || ' ') AND label <> e.oid || ' ' || enumlabel);
END
$body$;

-- Returns how the table was altered, or NULL.
CREATE OR REPLACE FUNCTION {meta}.find_alteration() RETURNS text LANGUAGE plpgsql AS $body$
DECLARE
  expected {meta}.store := (SELECT store FROM {meta}.store);
  storage {meta}.accepted_storage := (SELECT accepted_storage FROM {meta}.accepted_storage);
  description_now text := coalesce({meta}.describe_table(), 'missing');
  identities_now text := {meta}.describe_identities();
  file_nodes_now jsonb;
  column_versions_now text;
  column_count_now int;
  generated_columns_now int2[];
  dependents_now oid[];
  enum_labels_now text[] := ARRAY({used_types}
    SELECT DISTINCT oid || ' ' || enumlabel FROM used JOIN pg_enum ON enumtypid = type ORDER BY 1);
BEGIN
  SELECT {meta}.list_file_nodes(), string_agg(xmin::text, ' ' ORDER BY attnum), count(*),
      coalesce(array_agg(attnum) FILTER (WHERE attgenerated <> ''), '{}'),
      ARRAY(SELECT dependent FROM {meta}.list_column_dependents() ORDER BY 1)
    INTO file_nodes_now, column_versions_now, column_count_now, generated_columns_now, dependents_now
    FROM pg_attribute WHERE attrelid = to_regclass({table_literal}) AND attnum > 0;
  IF description_now <> expected.description THEN
    RETURN format('was altered from %s to %s', expected.description, description_now);
  ELSIF identities_now <> expected.identities THEN
    RETURN 'has a column or a field of a composite type that was replaced, added, renamed or dropped';
  ELSIF {meta}.has_dropped_expression() THEN
    RETURN 'has a new column that was a generated one';
  ELSIF {meta}.has_replaced_file(storage.file_nodes, file_nodes_now) AND column_versions_now <> expected.column_versions
    AND (storage.file_nodes -> 'table' = file_nodes_now -> 'table'
      AND ({meta}.has_kept_columns(expected.column_versions, storage.column_dependents)
        OR {meta}.has_kept_toast_tables(storage.file_nodes, storage.column_dependents))) IS NOT TRUE
    AND NOT {meta}.has_kept_rows(storage.file_nodes) THEN
    RETURN 'was rewritten by ALTER TABLE';
  ELSIF NOT enum_labels_now @> expected.enum_labels THEN
    RETURN 'has an enum value that was renamed' || CASE WHEN {meta}.find_renamed_shard_key() IS NULL THEN ''
      ELSE '. It is a value of the shard key, so only the old name resumes the stream' END;
  ELSIF EXISTS (SELECT FROM pg_inherits JOIN pg_class ON oid = inhparent AND relkind = 'r'
    WHERE inhparent = to_regclass({table_literal})) THEN
    RETURN 'has a child by inheritance, whose rows cannot be split';
  ELSIF storage.generated_columns IS NULL OR (file_nodes_now, column_versions_now, enum_labels_now, identities_now, dependents_now)
    IS DISTINCT FROM (storage.file_nodes, expected.column_versions, expected.enum_labels, expected.identities, storage.column_dependents) THEN
    -- A migration may have accepted a newer definition since this function read the catalog.
    UPDATE {meta}.store SET column_versions = column_versions_now, enum_labels = enum_labels_now, identities = identities_now
    WHERE (description, column_versions, enum_labels, identities) IS NOT DISTINCT FROM
      (expected.description, expected.column_versions, expected.enum_labels, expected.identities);
    IF FOUND THEN
      UPDATE {meta}.accepted_storage SET file_nodes = file_nodes_now, column_count = coalesce(column_count, column_count_now),
        generated_columns = coalesce(generated_columns, generated_columns_now), column_dependents = dependents_now;
    END IF;
  END IF;
  RETURN NULL;
END
$body$;

-- Makes find_alteration() expect the table as it is now.
CREATE OR REPLACE FUNCTION {meta}.record_definition() RETURNS void LANGUAGE sql AS $body$
  UPDATE {meta}.store SET description = {meta}.describe_table(), enum_labels = NULL, identities = NULL;
  UPDATE {meta}.accepted_storage SET file_nodes = NULL, column_count = NULL, generated_columns = NULL;
  SELECT {meta}.find_alteration();
$body$;

CREATE OR REPLACE FUNCTION {meta}.accept_definition() RETURNS void LANGUAGE plpgsql AS $body$
DECLARE
  is_altered boolean := {meta}.find_alteration() IS NOT NULL;
  old_label text := {meta}.find_renamed_shard_key();
BEGIN
  IF old_label IS NOT NULL THEN
    RAISE 'the value % of the shard key was renamed, and its rows may now belong to another shard', quote_literal(old_label)
      USING HINT = 'Give the value its old name again, in every database of the split.';
  END IF;
  UPDATE {meta}.store SET needs_repair = needs_repair OR is_altered, has_unlogged_rows = has_unlogged_rows
      OR (partition_links <> ARRAY(SELECT link FROM {meta}.list_relations() ORDER BY relation)) IS TRUE;
  PERFORM {meta}.accept_partitions();
  PERFORM {meta}.record_definition();
END
$body$;
REVOKE ALL ON FUNCTION {meta}.has_kept_rows, {meta}.find_alteration, {meta}.record_definition, {meta}.accept_definition FROM PUBLIC;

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
