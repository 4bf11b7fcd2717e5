-- The tables of the store's group, and their partitions. The script is idempotent.

-- The main table has number 0. root is NULL for a table that is missing, and shard_key for a reference table.
-- trigger_suffix ends the names of the trigger functions that read a column of that name. See fence/row_triggers.sql.
CREATE OR REPLACE FUNCTION {meta}.list_tables()
RETURNS TABLE (table_number int, root regclass, table_name text, shard_key text, trigger_suffix text)
LANGUAGE sql STABLE AS $body$
  SELECT table_number, to_regclass(quoted_name), table_name, shard_key, trigger_suffix
  FROM (VALUES {group_tables}) given(table_number, quoted_name, table_name, shard_key, trigger_suffix)
$body$;

-- Returns a table and its partitions. Unlike pg_partition_tree, it takes no lock. A partition gets a new link each
-- time that it is attached, and path has the partition and its ancestors.
CREATE OR REPLACE FUNCTION {meta}.list_partition_tree(root regclass)
RETURNS TABLE (relation regclass, link text, path oid[]) LANGUAGE sql STABLE AS $body$
  WITH RECURSIVE tree(relation, link, path) AS (
    SELECT root, 'root', '{}'::oid[]
    UNION ALL SELECT inhrelid::regclass, format('%s %s', inhrelid, i.xmin), path || inhrelid
    FROM tree JOIN pg_inherits i ON inhparent = relation AND NOT inhdetachpending
    WHERE (SELECT relkind FROM pg_class WHERE oid = relation) = 'p')
  SELECT * FROM tree
$body$;

CREATE OR REPLACE FUNCTION {meta}.list_relations() RETURNS TABLE (relation regclass, link text, path oid[])
LANGUAGE sql STABLE AS $body$
  SELECT tree.* FROM {meta}.list_tables(), {meta}.list_partition_tree(root) tree
$body$;

-- A shard's log lacks the reference tables, which only the source writes.
CREATE OR REPLACE FUNCTION {meta}.list_published_tables() RETURNS SETOF regclass LANGUAGE sql STABLE AS $body$
  SELECT root FROM {meta}.list_tables() WHERE shard_key IS NOT NULL OR NOT {is_shard} ORDER BY table_number
$body$;

-- Takes lock_mode, which is SHARE ROW EXCLUSIVE or ACCESS EXCLUSIVE, on root or else on the main table, or raises
-- lock_not_available. The application's statements queue behind that request, so it is brief, and made only once the
-- present holders have ended. The first lock delays no statement, and its wait is long enough to cancel an autovacuum.
DROP FUNCTION IF EXISTS {meta}.lock_table(text);
CREATE OR REPLACE FUNCTION {meta}.lock_table(lock_mode text, root regclass DEFAULT NULL) RETURNS void
  LANGUAGE plpgsql SET lock_timeout = '2s' AS $body$
DECLARE
  target regclass := coalesce(root, {table_literal}::text::regclass);
  holders text[];
BEGIN
  EXECUTE format('LOCK %s IN SHARE UPDATE EXCLUSIVE MODE', target);
  FOR attempt IN 1..25 LOOP
    SELECT array_agg(virtualtransaction) INTO holders FROM pg_locks
      WHERE relation = target
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND locktype = 'relation' AND granted AND pid IS DISTINCT FROM pg_backend_pid()
        AND (mode = 'RowExclusiveLock'
          OR mode IN ('AccessShareLock', 'RowShareLock') AND lock_mode = 'ACCESS EXCLUSIVE')
        AND (holders IS NULL OR virtualtransaction = ANY(holders));
    IF holders IS NULL THEN
      SET LOCAL lock_timeout = '200ms';
      EXECUTE format('LOCK %s IN %s MODE', target, lock_mode);
      RETURN;
    END IF;
    PERFORM pg_sleep(0.02);
  END LOOP;
  RAISE lock_not_available USING MESSAGE = format('an open transaction holds a lock on table %s', target);
END
$body$;
REVOKE ALL ON FUNCTION {meta}.lock_table FROM PUBLIC;
