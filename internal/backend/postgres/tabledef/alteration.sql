-- Compares the tables with accepted_definition, by the functions of definition.sql. The script is idempotent.

-- Returns how a table was altered, or NULL.
CREATE OR REPLACE FUNCTION {meta}.find_table_alteration(number int, target regclass) RETURNS text LANGUAGE plpgsql AS $body$
DECLARE
  expected {meta}.accepted_definition := (SELECT accepted FROM {meta}.accepted_definition accepted WHERE table_number = number);
  description_now text := coalesce({meta}.describe_table(target), 'missing');
  identities_now text := {meta}.describe_identities(target);
  file_nodes_now jsonb;
  column_versions_now text;
  column_count_now int;
  generated_columns_now int2[];
  dependents_now oid[];
  enum_labels_now text[] := ARRAY({used_types}
    SELECT DISTINCT oid || ' ' || enumlabel FROM used JOIN pg_enum ON enumtypid = type ORDER BY 1);
BEGIN
  SELECT {meta}.list_file_nodes(target), string_agg(xmin::text, ' ' ORDER BY attnum), count(*),
      coalesce(array_agg(attnum) FILTER (WHERE attgenerated <> ''), '{}'),
      ARRAY(SELECT dependent FROM {meta}.list_column_dependents(target) ORDER BY 1)
    INTO file_nodes_now, column_versions_now, column_count_now, generated_columns_now, dependents_now
    FROM pg_attribute WHERE attrelid = target AND attnum > 0;
  IF description_now <> expected.description THEN
    RETURN format('was altered from %s to %s', expected.description, description_now);
  ELSIF identities_now <> expected.identities THEN
    RETURN 'has a column or a field of a composite type that was replaced, added, renamed or dropped';
  ELSIF {meta}.has_dropped_expression(target) THEN
    RETURN 'has a new column that was a generated one';
  ELSIF {meta}.has_replaced_file(expected.file_nodes, file_nodes_now) AND column_versions_now <> expected.column_versions
    AND (expected.file_nodes -> 'table' = file_nodes_now -> 'table'
      AND ({meta}.has_kept_columns(target, expected.column_versions, expected.column_dependents)
        OR {meta}.has_kept_toast_tables(expected.file_nodes, expected.column_dependents))) IS NOT TRUE
    AND NOT {meta}.has_kept_rows(target, expected.file_nodes) THEN
    RETURN 'was rewritten by ALTER TABLE';
  ELSIF NOT enum_labels_now @> expected.enum_labels THEN
    RETURN 'has an enum value that was renamed' || CASE WHEN {meta}.find_renamed_shard_key(target) IS NULL THEN ''
      ELSE '. It is a value of the shard key, so only the old name resumes the stream' END;
  ELSIF EXISTS (SELECT FROM pg_inherits JOIN pg_class ON oid = inhparent AND relkind = 'r'
    WHERE inhparent = target) THEN
    RETURN 'has a child by inheritance, whose rows cannot be split';
  ELSIF expected.generated_columns IS NULL OR (file_nodes_now, column_versions_now, enum_labels_now, identities_now, dependents_now)
    IS DISTINCT FROM (expected.file_nodes, expected.column_versions, expected.enum_labels, expected.identities, expected.column_dependents) THEN
    -- A migration may have accepted a newer definition since this function read the catalog.
    UPDATE {meta}.accepted_definition SET column_versions = column_versions_now, enum_labels = enum_labels_now,
      identities = identities_now, file_nodes = file_nodes_now, column_count = coalesce(column_count, column_count_now),
      generated_columns = coalesce(generated_columns, generated_columns_now), column_dependents = dependents_now,
      used_types = ARRAY({used_types} SELECT DISTINCT type FROM used WHERE type >= 16384)
    WHERE (table_number, description, column_versions, enum_labels, identities) IS NOT DISTINCT FROM
      (number, expected.description, expected.column_versions, expected.enum_labels, expected.identities);
  END IF;
  RETURN NULL;
END
$body$;

-- Returns a value that changes with each catalog row that find_table_alteration() reads for the group's other tables.
CREATE OR REPLACE FUNCTION {meta}.compute_member_digest() RETURNS text LANGUAGE plpgsql STABLE AS $body$
DECLARE
  roots oid[] := ARRAY(SELECT root FROM {meta}.list_tables() WHERE table_number > 0);
  types oid[] := ARRAY(SELECT unnest(used_types) FROM {meta}.accepted_definition WHERE table_number > 0);
BEGIN
  RETURN (SELECT roots::text || sum(hashtextextended(part, 0)) FROM (
    SELECT concat_ws(' ', oid, xmin) FROM pg_class WHERE oid = ANY(ARRAY(SELECT relation FROM {meta}.list_relations()))
    UNION ALL SELECT concat_ws(' ', attrelid, attnum, xmin) FROM pg_attribute
      WHERE attrelid = ANY(roots || ARRAY(SELECT typrelid FROM pg_type WHERE oid = ANY(types))) AND attnum > 0
    UNION ALL SELECT oid::text FROM pg_constraint WHERE conrelid = ANY(roots)
    UNION ALL SELECT oid::text FROM pg_attrdef WHERE adrelid = ANY(roots)
    UNION ALL SELECT inhrelid::text FROM pg_inherits WHERE inhparent = ANY(roots)
    UNION ALL SELECT concat_ws(' ', oid, xmin) FROM pg_type WHERE oid = ANY(types)
    UNION ALL SELECT concat_ws(' ', oid, xmin) FROM pg_enum WHERE enumtypid = ANY(types)
    UNION ALL SELECT concat_ws(' ', table_number, xmin) FROM {meta}.accepted_definition) parts(part));
END
$body$;

-- Returns how the main table was altered, or else another one of its group, or NULL. The readers call it all the time,
-- so it compares the other tables only after their digest has changed.
CREATE OR REPLACE FUNCTION {meta}.find_alteration() RETURNS text LANGUAGE plpgsql AS $body$
DECLARE
  alteration text := {meta}.find_table_alteration(0, to_regclass({table_literal}));
  digest_now text;
BEGIN
  IF alteration IS NOT NULL OR NOT {is_group} THEN
    RETURN alteration;
  END IF;
  digest_now := {meta}.compute_member_digest();
  IF digest_now IS DISTINCT FROM (SELECT digest FROM {meta}.unaltered_digest) THEN
    SELECT min('is in a group whose table ' || quote_ident(table_name) || ' ' || {meta}.find_table_alteration(table_number, root))
      INTO alteration FROM {meta}.list_tables() WHERE table_number > 0;
    UPDATE {meta}.unaltered_digest SET digest = digest_now
      WHERE alteration IS NULL AND EXISTS (SELECT FROM {meta}.unaltered_digest FOR UPDATE SKIP LOCKED);
  END IF;
  RETURN alteration;
END
$body$;

-- Makes find_alteration() expect the tables as they are now.
CREATE OR REPLACE FUNCTION {meta}.record_definition() RETURNS void LANGUAGE sql AS $body$
  SELECT {meta}.record_catalog();
  INSERT INTO {meta}.accepted_definition (table_number, description, column_names)
  SELECT table_number, {meta}.describe_table(root),
    ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = root AND attnum > 0 AND NOT attisdropped)
  FROM {meta}.list_tables()
  ON CONFLICT (table_number) DO UPDATE SET description = excluded.description, column_names = excluded.column_names,
    enum_labels = NULL, identities = NULL, file_nodes = NULL, column_count = NULL, generated_columns = NULL;
  SELECT count({meta}.find_table_alteration(table_number, root)) FROM {meta}.list_tables();
  INSERT INTO {meta}.accepted_key SELECT * FROM {meta}.list_leaf_keys() ON CONFLICT DO NOTHING;
$body$;

-- Keeps the new files of a TRUNCATE in this transaction from counting as a rewrite.
CREATE OR REPLACE FUNCTION {meta}.accept_truncation() RETURNS void LANGUAGE sql AS $body$
  UPDATE {meta}.accepted_definition SET file_nodes = NULL FROM (SELECT FROM {meta}.store FOR NO KEY UPDATE) locked;
  SELECT count({meta}.find_table_alteration(table_number, root)) FROM {meta}.list_tables();
$body$;

CREATE OR REPLACE FUNCTION {meta}.accept_definition() RETURNS void LANGUAGE plpgsql AS $body$
DECLARE
  is_altered boolean := {meta}.find_alteration() IS NOT NULL;
  links text[] := ARRAY(SELECT link FROM {meta}.list_relations() ORDER BY relation);
  old_label text := {meta}.adopt_catalog();
BEGIN
  IF old_label IS NOT NULL THEN
    RAISE 'the value % of the shard key was renamed, and its rows may now belong to another shard', quote_literal(old_label)
      USING HINT = 'Give the value its old name again, in every database of the split.';
  END IF;
  UPDATE {meta}.store SET needs_repair = needs_repair OR is_altered, has_unlogged_rows = has_unlogged_rows
      OR (partition_links <> links) IS TRUE;
  PERFORM {meta}.accept_partitions(links);
  PERFORM {meta}.accept_keys(ARRAY(SELECT {meta}.list_leaf_keys()));
  PERFORM {meta}.record_definition();
END
$body$;
REVOKE ALL ON FUNCTION {meta}.has_kept_rows, {meta}.find_table_alteration, {meta}.find_alteration,
  {meta}.record_definition, {meta}.accept_truncation, {meta}.accept_definition FROM PUBLIC;
