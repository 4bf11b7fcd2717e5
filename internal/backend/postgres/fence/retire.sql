-- Gives each table of a retired shard that generates its shard key triggers that need no metadata, which the operator may
-- drop. They draw a sequence's value again as draw_shard_key() does, and refuse any other new key of another shard.
DO $body$
DECLARE
  member record;
  function_name text;
  template text := $template$
    DECLARE
      generator regclass := %1$L;
      last_key text := '';
    BEGIN
      IF TG_LEVEL = 'ROW' AND %3$s THEN
        RETURN NEW;
      ELSIF TG_WHEN = 'AFTER' THEN
        RAISE 'table %% is not the write side of shard key %%', TG_RELID::regclass, NEW.%2$I USING ERRCODE = 'TS001';
      END IF;
      BEGIN
        last_key := currval(generator)::text;
      EXCEPTION WHEN object_not_in_prerequisite_state THEN
      END;
      IF TG_LEVEL = 'STATEMENT' THEN
        PERFORM set_config('tablesplit.earlier_key', last_key, true);
      ELSIF NEW.%2$I::text = last_key AND last_key <> current_setting('tablesplit.earlier_key', true) THEN
        FOR attempt IN 1..64 * {shard_count} LOOP
          NEW.%2$I := nextval(generator);
          EXIT WHEN %3$s;
        END LOOP;
      END IF;
      RETURN NEW;
    END$template$;
  is_own_key text := $template$('x' || left(encode(sha256(convert_to(NEW.%I::text, 'UTF8')), 'hex'), 8))::bit(32)::int8
    %% {shard_count} = {log}$template$;
BEGIN
  FOR member IN SELECT root, sequence, shard_key, relnamespace::regnamespace AS schema_name, relowner::regrole AS owner, table_number
    FROM {meta}.list_key_generators() JOIN {meta}.list_tables() USING (root) JOIN pg_class ON oid = root
  LOOP
    function_name := format('%s.{meta}_key_%s', member.schema_name, member.table_number);
    EXECUTE format('CREATE OR REPLACE FUNCTION %1$s() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
      SET search_path = pg_catalog, pg_temp AS %2$L; REVOKE ALL ON FUNCTION %1$s FROM PUBLIC; GRANT EXECUTE ON FUNCTION %1$s TO %3$s',
      function_name, format(template, (pg_identify_object('pg_class'::regclass, member.sequence, 0)).identity, member.shard_key,
        format(is_own_key, member.shard_key)), member.owner);
    PERFORM {meta}.lock_table('SHARE ROW EXCLUSIVE', member.root);
    EXECUTE format('CREATE OR REPLACE TRIGGER "!tablesplit_draw_key" BEFORE INSERT ON %1$s FOR EACH ROW EXECUTE FUNCTION %2$s();
      CREATE OR REPLACE TRIGGER "!tablesplit_earlier_key" BEFORE INSERT ON %1$s EXECUTE FUNCTION %2$s();
      CREATE OR REPLACE TRIGGER tablesplit_new_key AFTER INSERT ON %1$s FOR EACH ROW EXECUTE FUNCTION %2$s()', member.root, function_name);
  END LOOP;
END
$body$
