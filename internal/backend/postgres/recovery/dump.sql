-- Carries the metadata over a dump, whose restore gives each object another OID, and renumbers the columns that follow a
-- dropped one. The script is idempotent.

-- Changes when a dump is restored, in place or in another database.
CREATE OR REPLACE FUNCTION {meta}.get_catalog_id() RETURNS text LANGUAGE sql STABLE AS $body$
  SELECT format('%s/%s/%s', system_identifier, oid, '{meta}.probe'::regclass::oid) FROM pg_control_system(), pg_database
  WHERE datname = current_database()
$body$;

-- The catalog to which the OIDs and column numbers of the metadata belong.
CREATE TABLE IF NOT EXISTS {meta}.accepted_catalog (is_singleton boolean PRIMARY KEY DEFAULT true, id text NOT NULL);
CREATE TABLE IF NOT EXISTS {meta}.accepted_column (table_number int, attnum int2, name name NOT NULL, PRIMARY KEY (table_number, attnum));

CREATE OR REPLACE FUNCTION {meta}.record_catalog() RETURNS void LANGUAGE sql AS $body$
  INSERT INTO {meta}.accepted_catalog VALUES (true, {meta}.get_catalog_id()) ON CONFLICT (is_singleton) DO UPDATE SET id = excluded.id;
  DELETE FROM {meta}.accepted_column;
  INSERT INTO {meta}.accepted_column SELECT table_number, attnum, attname
    FROM {meta}.list_tables() JOIN pg_attribute ON attrelid = root AND attnum > 0 AND NOT attisdropped;
$body$;
SELECT {meta}.record_catalog() WHERE NOT EXISTS (SELECT FROM {meta}.accepted_catalog);

-- Returns an accepted enum label that target no longer uses, if its shard key is an enum, or NULL.
CREATE OR REPLACE FUNCTION {meta}.find_missing_label(target regclass) RETURNS text LANGUAGE plpgsql STABLE AS $body$
BEGIN
  RETURN ({used_types}, labels AS (SELECT column_name, enumlabel::text FROM used JOIN pg_enum ON enumtypid = type)
    SELECT min(label) FROM {meta}.get_accepted(target), unnest(enum_labels) entry, substr(entry, strpos(entry, ' ') + 1) label
    WHERE label NOT IN (SELECT enumlabel FROM labels)
      AND (SELECT shard_key FROM {meta}.list_tables() WHERE root = target) IN (SELECT column_name FROM labels));
END
$body$;

-- Returns an accepted label of a shard key's enum that has another name now, or NULL. After a dump it first replaces
-- what the metadata has of the old catalog, apart from what record_definition() does.
CREATE OR REPLACE FUNCTION {meta}.adopt_catalog() RETURNS text LANGUAGE plpgsql AS $body$
DECLARE
  old_values {meta}.missing_value[];
BEGIN
  IF (SELECT id FROM {meta}.accepted_catalog) = {meta}.get_catalog_id() THEN
    RETURN (SELECT min({meta}.find_renamed_shard_key(root)) FROM {meta}.list_tables());
  END IF;
  old_values := ARRAY(SELECT stored FROM {meta}.missing_value stored);
  DELETE FROM {meta}.missing_value;
  INSERT INTO {meta}.missing_value (table_number, attnum, value) SELECT table_number, present.attnum, value
    FROM unnest(old_values) JOIN {meta}.accepted_column USING (table_number, attnum)
    JOIN {meta}.list_tables() USING (table_number) JOIN pg_attribute present ON attrelid = root AND attname = name;
  -- The text of a property has numbers and OIDs, and an expression can be parsed in another form. So a script that seems
  -- to be reverted may be in effect, unless the properties are exactly those from before it.
  UPDATE {meta}.script_effect SET old_properties = '{}', new_properties = '{}' FROM {meta}.list_properties() properties
    WHERE {meta}.is_script_reverted(script_hash) AND NOT (old_properties @> properties AND old_properties <@ properties);
  RETURN (SELECT min({meta}.find_missing_label(root)) FROM {meta}.list_tables());
END
$body$;
REVOKE ALL ON FUNCTION {meta}.get_catalog_id, {meta}.record_catalog, {meta}.adopt_catalog FROM PUBLIC;
