-- The publication and the replica identities of the tables. The script is idempotent.

-- A deferrable primary key is no replica identity, so a new partition has none, and the server would refuse every update
-- and delete that could reach it. Those are therefore published by a second publication, which lists the partitions
-- that have an identity. See publish_partitions().
CREATE OR REPLACE FUNCTION {meta}.needs_leaf_publication() RETURNS boolean LANGUAGE sql STABLE AS $body$
  SELECT EXISTS (SELECT FROM pg_partitioned_table JOIN pg_index ON indrelid = partrelid
    WHERE partrelid = to_regclass({table_literal}) AND indisprimary AND NOT indimmediate)
$body$;

-- The server skips without an error the changes that the publication lacks. The ids reveal a change that was reverted.
CREATE OR REPLACE FUNCTION {meta}.describe_publication() RETURNS text
  LANGUAGE sql STABLE SET search_path = pg_catalog AS $body$
  SELECT string_agg(format('%s.%s', r.oid, p.xmin), ' ' ORDER BY r.oid) || CASE WHEN {meta}.needs_leaf_publication()
      THEN (SELECT '.' || xmin FROM pg_publication WHERE pubname = '{meta}_leaves') ELSE '' END
  FROM pg_publication p JOIN pg_publication_rel r ON r.prpubid = p.oid
  WHERE pubname = {meta_literal} AND prrelid IN (SELECT {meta}.list_published_tables())
$body$;

CREATE OR REPLACE FUNCTION {meta}.restore_publication() RETURNS void LANGUAGE plpgsql AS $body$
DECLARE
  owner regrole := (SELECT nspowner FROM pg_namespace WHERE nspname = {meta_literal});
BEGIN
  IF NOT EXISTS (SELECT FROM {meta}.store WHERE publication = {meta}.describe_publication()) THEN
    DROP PUBLICATION IF EXISTS {meta}, {meta}_leaves;
    EXECUTE format('CREATE PUBLICATION {meta} FOR TABLE %s {publication_options}',
      (SELECT string_agg(root::text, ', ') FROM {meta}.list_published_tables() root));
    EXECUTE format('ALTER PUBLICATION {meta} OWNER TO %s', owner);
    IF {meta}.needs_leaf_publication() THEN
      CREATE PUBLICATION {meta}_leaves {publication_options};
      ALTER PUBLICATION {meta} SET (publish = 'insert, truncate');
      ALTER PUBLICATION {meta}_leaves SET (publish = 'update, delete');
      EXECUTE format('ALTER PUBLICATION {meta}_leaves OWNER TO %s', owner);
      PERFORM {meta}.publish_partitions();
    END IF;
    UPDATE {meta}.store SET publication = {meta}.describe_publication();
  END IF;
END
$body$;

-- Sets the smallest replica identity from which the reader gets whole rows, unless the present one suffices. A delete needs
-- every key column. An update omits the values in the TOAST table that it leaves unchanged, so those need the whole old row,
-- unless they are under 2% of the table and the reader, which then looks them up, has not set tablesplit.needs_full.
-- So does a deferrable primary key, under which only their values tell two rows apart. Each partition has an identity
-- of its own, and a new one is expected to get TOAST values if another has them.
-- Another index than the primary key is the last resort: if the user drops it, the server refuses every update and delete.
-- It stays if the user has chosen it.
-- The table's lock does not cover a partition that was detached meanwhile, hence the lock_timeout.
CREATE OR REPLACE FUNCTION {meta}.widen_table_identity(target regclass) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '200ms' AS $body$
DECLARE
  -- A usable index that lacks a part of the primary key identifies a row for the server, but not for the reader.
  key_names text[] := CASE WHEN target = to_regclass({table_literal}) THEN {key_names}
    ELSE ARRAY(SELECT shard_key FROM {meta}.list_tables() WHERE root = target AND shard_key IS NOT NULL
      UNION SELECT attname::text FROM {meta}.list_partition_tree(target)
      JOIN pg_constraint ON conrelid = relation AND contype = 'p'
      JOIN pg_attribute ON attrelid = relation AND attnum = ANY(conkey)
      UNION SELECT attname::text FROM {meta}.list_partition_tree(target) JOIN pg_partitioned_table ON partrelid = relation
      JOIN pg_attribute ON attrelid = relation AND attnum = ANY(partattrs)) END;
  leaf record;
  key_index record;
  allows_full boolean := NOT EXISTS ({full_identity_obstacles});
  needs_full boolean := allows_full AND (current_setting('tablesplit.needs_full', true) IS NOT DISTINCT FROM 'true'
      OR EXISTS (SELECT FROM {meta}.list_partition_tree(target) WHERE (SELECT
        50 * pg_relation_size(nullif(reltoastrelid, 0)) > relpages * 8192::int8 FROM pg_class WHERE oid = relation)))
    OR EXISTS (SELECT FROM pg_index WHERE indrelid = target AND indisprimary AND NOT indimmediate);
BEGIN
  FOR leaf IN SELECT oid, format('%s.%I', relnamespace::regnamespace, relname) AS name, relreplident AS identity
    FROM {meta}.list_partition_tree(target) JOIN pg_class ON oid = relation
    WHERE relkind = 'r' AND NOT (relreplident = 'f' AND allows_full)
  LOOP
    SELECT relname, leaf.identity = 'i' AND indisreplident OR leaf.identity = 'd' AND indisprimary AS is_identity INTO key_index
      FROM ({identity_indexes}) usable JOIN pg_class c ON c.oid = indexrelid
      WHERE NOT needs_full AND (NOT allows_full OR indisprimary AND (leaf.identity <> 'i' OR indisreplident)
        OR indisreplident AND NOT EXISTS (SELECT FROM {meta}.store, unnest(undo) statement
          WHERE statement !~ ' REPLICA IDENTITY USING INDEX '
            AND (parse_ident(substring(statement FROM '^ALTER TABLE IF EXISTS (.*) REPLICA IDENTITY ')))[2]
              = (SELECT relname::text FROM pg_class WHERE oid = leaf.oid)))
      ORDER BY is_identity DESC, indnkeyatts LIMIT 1;
    IF NOT allows_full AND NOT FOUND THEN
      RAISE 'table % cannot have REPLICA IDENTITY FULL, and lacks a unique index with its whole key', leaf.name
        USING ERRCODE = 'invalid_table_definition';
    END IF;
    CONTINUE WHEN key_index.is_identity;
    -- This transaction has the lock of a partition that it has created.
    PERFORM {meta}.lock_table('ACCESS EXCLUSIVE', target) WHERE NOT EXISTS (SELECT FROM pg_locks
      WHERE pid = pg_backend_pid() AND relation = leaf.oid AND mode = 'AccessExclusiveLock');
    UPDATE {meta}.store SET undo = format('ALTER TABLE IF EXISTS %s REPLICA IDENTITY %s', leaf.name, coalesce(
        (SELECT 'USING INDEX ' || quote_ident(relname) FROM pg_index JOIN pg_class c ON c.oid = indexrelid
          WHERE indrelid = leaf.oid AND indisreplident), CASE leaf.identity WHEN 'n' THEN 'NOTHING' WHEN 'f' THEN 'FULL' ELSE 'DEFAULT' END)) || undo
      WHERE NOT {is_shard};
    EXECUTE format('ALTER TABLE %s REPLICA IDENTITY %s', leaf.name, coalesce('USING INDEX ' || quote_ident(key_index.relname), 'FULL'));
  END LOOP;
END
$body$;

-- Returns the plain tables, other than the main one, that certainly have their identity. It spares the heartbeat of each
-- reader a call per table.
CREATE OR REPLACE FUNCTION {meta}.list_identified_tables() RETURNS regclass[] LANGUAGE plpgsql AS $body$
BEGIN
  RETURN ARRAY(SELECT root FROM {meta}.list_tables() JOIN pg_class ON oid = root
    WHERE table_number > 0 AND relkind = 'r' AND NOT EXISTS (SELECT FROM pg_publication WHERE pubname !~ '^tablesplit_')
      AND CASE relreplident
        WHEN 'f' THEN NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = root AND attgenerated = 'v')
        WHEN 'd' THEN current_setting('tablesplit.needs_full', true) IS DISTINCT FROM 'true'
          AND coalesce(pg_relation_size(nullif(reltoastrelid, 0)), 0) = 0
          AND (SELECT bool_and(attgenerated = '') AND bool_or(attname = shard_key::name) IS NOT FALSE
            FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY(indkey[:indnkeyatts - 1])
            WHERE indrelid = root AND indisprimary) END);
END
$body$;

CREATE OR REPLACE FUNCTION {meta}.widen_replica_identity() RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  PERFORM {meta}.widen_table_identity(root) FROM {meta}.list_published_tables() root
    WHERE root <> ALL(CASE WHEN {is_group} THEN (SELECT {meta}.list_identified_tables()) ELSE '{}' END);
  IF {meta}.publish_partitions() THEN
    UPDATE {meta}.store SET has_unlogged_rows = true WHERE EXISTS (SELECT FROM {meta}.ownership WHERE is_owner);
  END IF;
END
$body$;

-- Makes updates and deletes work again after a new column or publication has ruled out the identity. If none is left
-- that the log can use, the application comes first: the stream stops at its next update or delete, and skips nothing.
CREATE OR REPLACE FUNCTION {meta}.narrow_replica_identity() RETURNS void LANGUAGE plpgsql AS $body$
DECLARE
  target regclass;
  leaf regclass;
BEGIN
  FOR target IN SELECT {meta}.list_published_tables() LOOP
    CONTINUE WHEN NOT EXISTS ({full_identity_obstacles});
    BEGIN
      PERFORM {meta}.widen_table_identity(target);
    EXCEPTION WHEN invalid_table_definition THEN
      FOR leaf IN SELECT relation FROM {meta}.list_partition_tree(target) JOIN pg_class ON oid = relation
        WHERE relkind = 'r' AND relreplident <> 'd' AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = relation AND indisreplident)
      LOOP
        PERFORM {meta}.lock_table('ACCESS EXCLUSIVE', target);
        EXECUTE format('ALTER TABLE %s REPLICA IDENTITY DEFAULT', leaf);
      END LOOP;
    END;
  END LOOP;
END
$body$;
REVOKE ALL ON FUNCTION {meta}.restore_publication, {meta}.widen_table_identity, {meta}.widen_replica_identity,
  {meta}.narrow_replica_identity FROM PUBLIC;
