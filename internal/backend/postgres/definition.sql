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

-- Returns how the table was altered, or NULL.
CREATE OR REPLACE FUNCTION {meta}.find_alteration() RETURNS text LANGUAGE plpgsql AS $body$
DECLARE
  expected {meta}.store := (SELECT store FROM {meta}.store);
  description_now text := coalesce({meta}.describe_table(), 'missing');
  identities_now text := {meta}.describe_identities();
  file_node_now oid;
  column_versions_now text;
  enum_labels_now text[] := ARRAY({used_types}
    SELECT DISTINCT oid || ' ' || enumlabel FROM used JOIN pg_enum ON enumtypid = type ORDER BY 1);
BEGIN
  -- A partitioned table has no file, and a rewrite changes that of every partition.
  SELECT (SELECT relfilenode FROM {meta}.list_relations() JOIN pg_class ON oid = relation WHERE relkind = 'r' ORDER BY oid LIMIT 1),
    (SELECT string_agg(xmin::text, ' ' ORDER BY attnum) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0)
    INTO file_node_now, column_versions_now FROM pg_class c WHERE oid = to_regclass({table_literal});
  IF description_now <> expected.description THEN
    RETURN format('was altered from %s to %s', expected.description, description_now);
  ELSIF identities_now <> expected.identities THEN
    RETURN 'has a column or a field of a composite type that was replaced, added, renamed or dropped';
  ELSIF file_node_now <> expected.file_node AND column_versions_now <> expected.column_versions THEN
    RETURN 'was rewritten by ALTER TABLE';
  ELSIF NOT enum_labels_now @> expected.enum_labels THEN
    RETURN 'has an enum value that was renamed';
  ELSIF EXISTS (SELECT FROM pg_inherits JOIN pg_class ON oid = inhparent AND relkind = 'r'
    WHERE inhparent = to_regclass({table_literal})) THEN
    RETURN 'has a child by inheritance, whose rows cannot be split';
  ELSIF (file_node_now, column_versions_now, enum_labels_now, identities_now)
    IS DISTINCT FROM (expected.file_node, expected.column_versions, expected.enum_labels, expected.identities) THEN
    -- A migration may have accepted a newer definition since this function read the catalog.
    UPDATE {meta}.store SET file_node = file_node_now, column_versions = column_versions_now, enum_labels = enum_labels_now,
      identities = identities_now
    WHERE (description, file_node, column_versions, enum_labels, identities) IS NOT DISTINCT FROM
      (expected.description, expected.file_node, expected.column_versions, expected.enum_labels, expected.identities);
  END IF;
  RETURN NULL;
END
$body$;

CREATE OR REPLACE FUNCTION {meta}.accept_definition() RETURNS void LANGUAGE plpgsql AS $body$
DECLARE
  is_altered boolean := {meta}.find_alteration() IS NOT NULL;
BEGIN
  UPDATE {meta}.store SET description = {meta}.describe_table(), file_node = NULL, enum_labels = NULL, identities = NULL,
    needs_repair = needs_repair OR is_altered, has_unlogged_rows = has_unlogged_rows
      OR (partition_links <> ARRAY(SELECT link FROM {meta}.list_relations() ORDER BY relation)) IS TRUE;
  PERFORM {meta}.accept_partitions();
  PERFORM {meta}.find_alteration();
END
$body$;
REVOKE ALL ON FUNCTION {meta}.find_alteration, {meta}.accept_definition FROM PUBLIC;

-- See pgtable.Mapping.FormatFunction.
CREATE OR REPLACE FUNCTION {meta}.format_value(value anyelement) RETURNS text LANGUAGE plpgsql STABLE STRICT {text_settings}
  AS 'BEGIN RETURN concat(value); END';

-- See relaxed.go.
CREATE TABLE IF NOT EXISTS {meta}.relaxed_constraint (
  table_name text,
  name text,
  definition text NOT NULL,
  is_foreign_key boolean NOT NULL,
  PRIMARY KEY (table_name, name)
);
