
-- An encoded key can be longer than the table's own index entry, and so exceed the limit of a B-tree in the metadata.
-- This trigger function stores such a row in an inheritance child with a hash index, where every query of the parent
-- finds it. Its argument is the name of the key's column. The script is idempotent.
CREATE UNLOGGED TABLE IF NOT EXISTS {meta}.key_probe (key bytea PRIMARY KEY);

CREATE OR REPLACE FUNCTION {meta}.route_long_key() RETURNS trigger LANGUAGE plpgsql SET bytea_output = hex AS $body$
DECLARE
  long_key bytea := to_jsonb(NEW) ->> TG_ARGV[0];
  child text := format('{meta}.%I', TG_TABLE_NAME || '_overflow');
BEGIN
  -- Whether the key fits depends on its compression.
  BEGIN
    INSERT INTO {meta}.key_probe VALUES (long_key);
    RAISE 'the key fits';
  EXCEPTION
    WHEN raise_exception THEN RETURN NEW;
    WHEN program_limit_exceeded THEN NULL;
  END;
  EXECUTE format('DELETE FROM %s WHERE %I = $1', child, TG_ARGV[0]) USING long_key;
  EXECUTE format('INSERT INTO %s SELECT ($1).*', child) USING NEW;
  RETURN NULL;
END
$body$;

-- Runs for the first key that does not fit, so that the queries of other splits keep their plans.
CREATE OR REPLACE FUNCTION {meta}.add_overflow_table(table_name text, key_name text) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '1500ms' AS $body$
BEGIN
  EXECUTE format('LOCK ONLY {meta}.%1$I IN SHARE ROW EXCLUSIVE MODE;
    CREATE TABLE IF NOT EXISTS {meta}.%3$I (EXCLUDE USING hash (%2$I WITH =)) INHERITS ({meta}.%1$I);
    ALTER TABLE {meta}.%3$I REPLICA IDENTITY FULL;
    CREATE OR REPLACE TRIGGER route_long_key BEFORE INSERT ON {meta}.%1$I FOR EACH ROW WHEN (octet_length(NEW.%2$I) > 2600)
      EXECUTE FUNCTION {meta}.route_long_key(%2$L);
    ALTER TABLE {meta}.%1$I ENABLE ALWAYS TRIGGER route_long_key', table_name, key_name, table_name || '_overflow');
END
$body$;
REVOKE ALL ON FUNCTION {meta}.route_long_key, {meta}.add_overflow_table FROM PUBLIC;
