
-- What a migration records in the transaction that alters the table. The script is idempotent.

-- Returns a column's part of describe_table(), between its separators.
CREATE OR REPLACE FUNCTION {meta}.describe_column(name name, type_id oid, modifier int, collation_id oid) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog AS $body$
  SELECT format(', %I %s%s, ', name, format_type(type_id, modifier),
    CASE WHEN collation_id NOT IN (0, '"default"'::regcollation) THEN ' COLLATE ' || collation_id::regcollation END)
$body$;

-- Removes from a description what a widening can change. Any other change of these modifiers rewrites the table.
CREATE OR REPLACE FUNCTION {meta}.remove_modifiers(description text) RETURNS text LANGUAGE sql IMMUTABLE AS $body$
  SELECT replace(regexp_replace(description, '( varying| numeric| time| timestamp)[(][-0-9,]+[)]', '\1', 'g'),
    ' character varying', ' text')
$body$;

-- Returns a name that is unique in the group: that of a column of the main table, or else TABLE.COLUMN.
CREATE OR REPLACE FUNCTION {meta}.qualify_column(target regclass, column_name name) RETURNS text LANGUAGE sql STABLE AS $body$
  SELECT concat(CASE WHEN table_number > 0 THEN table_name || '.' END, column_name) FROM {meta}.list_tables() WHERE root = target
$body$;

-- Returns the columns whose types have changed since the definitions were accepted.
CREATE OR REPLACE FUNCTION {meta}.list_retyped_columns() RETURNS text[] LANGUAGE sql STABLE AS $body$
  SELECT array_agg({meta}.qualify_column(root, attname))
  FROM pg_attribute, {meta}.list_tables() JOIN {meta}.accepted_definition USING (table_number) WHERE attrelid = root
    AND strpos(concat(', ', identities, ', '), format(', %I %s, ', attname, attnum)) > 0
    AND strpos(', ' || regexp_replace(substr(description, 2), '[)], (PRIMARY KEY .*)?$', ', '),
      {meta}.describe_column(attname, atttypid, atttypmod, attcollation)) = 0
$body$;

-- Returns how the table was altered since its definition was accepted, apart from added, dropped and widened columns,
-- or NULL.
DROP FUNCTION IF EXISTS {meta}.find_row_alteration(text[]);
CREATE OR REPLACE FUNCTION {meta}.find_row_alteration(table_oid oid, known_columns text[]) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog AS $body$
DECLARE
  expected {meta}.accepted_definition := (SELECT accepted FROM {meta}.get_accepted(table_oid) accepted);
  primary_key text := concat((SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = table_oid
    AND contype = 'p'));
  types text := ', ' || left(substr(expected.description, 2), -length(primary_key) - 3) || ', ';
  numbers text := concat(', ', expected.identities, ', ');
  name text;
BEGIN
  IF right(expected.description, length(primary_key) + 3) IS DISTINCT FROM '), ' || primary_key THEN
    RETURN 'has another primary key';
  END IF;
  FOREACH name IN ARRAY known_columns LOOP
    IF strpos(numbers, format(', %I ', name)) > 0 AND NOT EXISTS (SELECT FROM pg_attribute
      WHERE attrelid = table_oid AND strpos(numbers, format(', %I %s, ', name, attnum)) > 0 AND CASE WHEN attisdropped
        THEN NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = table_oid AND attname = name)
        ELSE attname = name AND strpos({meta}.remove_modifiers(types),
          {meta}.remove_modifiers({meta}.describe_column(attname, atttypid, atttypmod, attcollation))) > 0 END)
    THEN
      RETURN format('has column %I renamed, replaced or with another type', name);
    ELSIF strpos(numbers, format(', %I ', name)) = 0 AND NOT {is_shard}
      AND name NOT IN (SELECT unnest(dropped_columns) FROM {meta}.store)
      AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = table_oid AND attname = name)
    THEN
      -- resume_stream() has accepted the loss, and with it the column's number.
      RETURN format('has lost column %I, which may have been renamed', name);
    END IF;
  END LOOP;
  IF {meta}.has_replaced_file(expected.file_nodes, {meta}.list_file_nodes(table_oid)) THEN
    RETURN 'is rewritten, as by a volatile default or a type that is not just wider';
  ELSIF EXISTS (SELECT FROM unnest(expected.enum_labels) label JOIN pg_enum ON oid = split_part(label, ' ', 1)::oid
    WHERE label <> oid || ' ' || enumlabel) THEN
    RETURN 'has an enum value renamed';
  END IF;
  RETURN NULL;
END
$body$;

-- The text of pg_attribute.attmissingval at a migration. A rewrite clears that, perhaps before every copy has the column.
CREATE TABLE IF NOT EXISTS {meta}.missing_value (
  attnum int2, value text NOT NULL, table_number int, PRIMARY KEY (table_number, attnum));

-- The columns that migrations have dropped from the group's other tables. The schema has those of the main table.
CREATE TABLE IF NOT EXISTS {meta}.dropped_column (table_number int, name text, PRIMARY KEY (table_number, name));

CREATE OR REPLACE FUNCTION {meta}.record_missing_values() RETURNS void LANGUAGE sql
SET search_path = pg_catalog {text_settings} AS $body$
  INSERT INTO {meta}.missing_value SELECT own.attnum, array_to_string(leaf.attmissingval, ''), table_number
  FROM {meta}.list_tables(), pg_attribute own, {meta}.list_partition_tree(root)
  JOIN pg_attribute leaf ON leaf.attrelid = relation AND leaf.atthasmissing
  WHERE own.attrelid = root AND own.attname = leaf.attname
  ON CONFLICT DO NOTHING
$body$;

-- Returns a text for each property of the table that a migration's SQL commonly changes.
-- It leaves out the indexes, because a later step can build again one that the SQL has dropped.
CREATE OR REPLACE FUNCTION {meta}.list_properties() RETURNS text[] LANGUAGE sql STABLE
SET search_path = pg_catalog {text_settings} AS $body$
  SELECT array_agg(concat(nullif(table_number, 0) || ' ', property)) FROM {meta}.list_tables(), pg_class c, LATERAL (
    SELECT format('column %I', attname) FROM pg_attribute WHERE attrelid = c.oid AND NOT attisdropped
    UNION ALL SELECT format('column %I NOT NULL', attname) FROM pg_attribute WHERE attrelid = c.oid AND attnotnull
    UNION ALL SELECT format('column %s DEFAULT %s', adnum, pg_get_expr(adbin, adrelid)) FROM pg_attrdef WHERE adrelid = c.oid
    UNION ALL SELECT replace(pg_get_constraintdef(oid), ' NOT VALID', '') FROM pg_constraint WHERE conrelid = c.oid
    UNION ALL SELECT concat(pg_get_triggerdef(oid), tgenabled) FROM pg_trigger WHERE tgrelid = c.oid AND NOT tgisinternal
    UNION ALL SELECT (polname, polroles, pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid))::text
      FROM pg_policy WHERE polrelid = c.oid
    UNION ALL SELECT (relrowsecurity, relforcerowsecurity)::text
    UNION ALL SELECT privilege::text FROM aclexplode(relacl) privilege WHERE grantee <> relowner
    UNION ALL SELECT format('partition %I %s', relname, pg_get_expr(relpartbound, oid))
      FROM {meta}.list_partition_tree(root) JOIN pg_class ON oid = relation WHERE link <> 'root'
    UNION ALL SELECT format('routine %s %s', p.oid::regprocedure, hashtext(prosrc))
      FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
      WHERE table_number = 0 AND p.oid >= 16384 AND probin IS NULL AND nspname !~ '^(tablesplit_|pg_temp)'
  ) found(property) WHERE c.oid = root
$body$;

-- A shard's count is above the source's only if the source has lost a migration.
CREATE TABLE IF NOT EXISTS {meta}.migration_count (is_singleton boolean PRIMARY KEY DEFAULT true, count int8 NOT NULL);

CREATE TABLE IF NOT EXISTS {meta}.script_effect (
  -- The hash leaves out CREATE INDEX, so that the user can correct one that has failed and run the file again.
  script_hash bytea PRIMARY KEY,
  -- The results of list_properties() before and after the statements.
  old_properties text[],
  new_properties text[],
  -- The CREATE INDEX statements of the last file that was completed since, or NULL.
  built_indexes text
);

-- Reports whether the table has lost every property that a script added, or if it added none, has regained those that it removed.
CREATE OR REPLACE FUNCTION {meta}.is_script_reverted(hash bytea) RETURNS boolean LANGUAGE sql STABLE AS $body$
  SELECT EXISTS (SELECT FROM {meta}.script_effect, {meta}.list_properties() properties WHERE script_hash = hash
    AND CASE WHEN new_properties <@ old_properties THEN ARRAY(SELECT unnest(old_properties) EXCEPT SELECT unnest(new_properties)) <@ properties
        AND NOT old_properties <@ new_properties
      ELSE NOT ARRAY(SELECT unnest(new_properties) EXCEPT SELECT unnest(old_properties)) && properties END)
$body$;

-- Returns a property that a script added and that the table has lost, or the reverse, or NULL.
CREATE OR REPLACE FUNCTION {meta}.find_reverted_property(hash bytea) RETURNS text LANGUAGE sql STABLE AS $body$
  SELECT min(property) FROM {meta}.script_effect, {meta}.list_properties() properties, LATERAL (
    (SELECT unnest(new_properties) EXCEPT SELECT unnest(old_properties) EXCEPT SELECT unnest(properties))
    UNION (SELECT unnest(old_properties) INTERSECT SELECT unnest(properties) EXCEPT SELECT unnest(new_properties))
  ) reverted(property) WHERE script_hash = hash
$body$;

-- Accepts the table's present definition. Unlike resume_stream(), it keeps the slot if the log can be replayed under that
-- definition. The log names its columns, so the values of one that was added and dropped in between would go to another
-- of that name. And the records that the reader has passed on lack the values of a column that was generated.
-- Under a deferrable primary key, the positions of a transaction's records depend on the values of a dropped column.
CREATE OR REPLACE FUNCTION {meta}.accept_migration(dropped text[]) RETURNS void LANGUAGE sql AS $body$
  SELECT {meta}.drop_slot() WHERE EXISTS (SELECT FROM {meta}.ownership WHERE is_owner)
    AND (EXISTS (SELECT FROM {meta}.list_tables() JOIN {meta}.accepted_definition USING (table_number)
      WHERE {meta}.has_dropped_expression(root)
        OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = root AND attisdropped AND attnum > column_count))
      OR NOT dropped <@ (SELECT dropped_columns FROM {meta}.store)
        AND EXISTS (SELECT FROM pg_index WHERE indrelid = to_regclass({table_literal}) AND indisprimary AND NOT indimmediate));
  SELECT {meta}.record_missing_values(), {meta}.accept_recreated_keys();
  INSERT INTO {meta}.dropped_column SELECT table_number, name
    FROM {meta}.list_tables() JOIN {meta}.accepted_definition USING (table_number), unnest(column_names) name
    WHERE table_number > 0 AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = root AND attname::text = name)
    ON CONFLICT DO NOTHING;
  UPDATE {meta}.store SET dropped_columns = coalesce(dropped, '{}');
  SELECT {meta}.record_definition();
$body$;
REVOKE ALL ON FUNCTION {meta}.record_missing_values, {meta}.accept_migration FROM PUBLIC;
