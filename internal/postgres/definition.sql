-- Detects changes of the table's definition, which logical decoding does not report. The script is idempotent.

-- Format 1 also described the replica identity, the triggers and the publication.
UPDATE {meta}.store SET description = regexp_replace(description, ', replica identity ., \d+ fence triggers, publication \S+$', '');

CREATE OR REPLACE FUNCTION {meta}.describe_table() RETURNS text LANGUAGE sql STABLE SET search_path = pg_catalog AS $body$
  SELECT format('(%s), %s',
    (SELECT string_agg(format('%I %s%s', attname, format_type(atttypid, atttypmod),
        CASE WHEN attcollation NOT IN (0, '"default"'::regcollation) THEN ' COLLATE ' || attcollation::regcollation END), ', ' ORDER BY attnum)
      FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped),
    (SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p'))
  FROM pg_class c WHERE c.oid = to_regclass({table_literal})
$body$;

-- Returns how the table was altered, or NULL.
CREATE OR REPLACE FUNCTION {meta}.find_alteration() RETURNS text LANGUAGE plpgsql AS $body$
DECLARE
  expected {meta}.store := (SELECT store FROM {meta}.store);
  description_now text := coalesce({meta}.describe_table(), 'missing');
  file_node_now oid;
  column_versions_now text;
  enum_labels_now text[] := ARRAY(SELECT DISTINCT e.oid || ' ' || enumlabel FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
    JOIN pg_enum e ON enumtypid IN (t.oid, t.typelem, t.typbasetype) WHERE attrelid = to_regclass({table_literal}) ORDER BY 1);
BEGIN
  SELECT relfilenode, (SELECT string_agg(xmin::text, ' ' ORDER BY attnum) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0)
    INTO file_node_now, column_versions_now FROM pg_class c WHERE oid = to_regclass({table_literal});
  IF description_now <> expected.description THEN
    RETURN format('was altered from %s to %s', expected.description, description_now);
  ELSIF file_node_now <> expected.file_node AND column_versions_now <> expected.column_versions THEN
    RETURN 'was rewritten by ALTER TABLE';
  ELSIF NOT enum_labels_now @> expected.enum_labels THEN
    RETURN 'has an enum value that was renamed';
  ELSIF EXISTS (SELECT FROM pg_inherits WHERE inhparent = to_regclass({table_literal})) THEN
    RETURN 'has a child by inheritance, whose rows cannot be split';
  ELSIF (file_node_now, column_versions_now, enum_labels_now) IS DISTINCT FROM (expected.file_node, expected.column_versions, expected.enum_labels) THEN
    UPDATE {meta}.store SET file_node = file_node_now, column_versions = column_versions_now, enum_labels = enum_labels_now;
  END IF;
  RETURN NULL;
END
$body$;

CREATE OR REPLACE FUNCTION {meta}.accept_definition() RETURNS void LANGUAGE sql AS $body$
  UPDATE {meta}.store SET description = {meta}.describe_table(), file_node = NULL, enum_labels = NULL
$body$;
REVOKE ALL ON FUNCTION {meta}.find_alteration, {meta}.accept_definition FROM PUBLIC;
