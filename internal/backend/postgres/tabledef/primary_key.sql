-- Follows the primary keys of the log's tables. The script is idempotent.
--
-- The reader takes a delete of a key for that of its only row. While a table has no primary key, several rows can share
-- one, and neither the log nor the table's description shows that period afterwards. The constraint's OID does.

CREATE OR REPLACE FUNCTION {meta}.list_leaf_keys() RETURNS SETOF {meta}.accepted_key LANGUAGE plpgsql STABLE AS $body$
BEGIN
  RETURN QUERY SELECT c.oid, coalesce((SELECT oid FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p'), 0)
  FROM {meta}.list_published_tables() root, {meta}.list_partition_tree(root) JOIN pg_class c ON c.oid = relation WHERE relkind = 'r';
END
$body$;

-- Returns those of keys that differ from the accepted ones. The last change of each row of an empty relation is a delete,
-- so the sinks have none of them either.
CREATE OR REPLACE FUNCTION {meta}.list_replaced_keys(keys {meta}.accepted_key[]) RETURNS SETOF {meta}.accepted_key
LANGUAGE plpgsql AS $body$
BEGIN
  RETURN QUERY SELECT present.* FROM unnest(keys) present JOIN {meta}.accepted_key accepted USING (leaf)
  WHERE CASE WHEN present.constraint_oid <> accepted.constraint_oid THEN pg_relation_size(leaf) > 0 END;
END
$body$;

CREATE OR REPLACE FUNCTION {meta}.accept_keys(keys {meta}.accepted_key[]) RETURNS void LANGUAGE sql AS $body$
  DELETE FROM {meta}.accepted_key WHERE leaf NOT IN (SELECT leaf FROM unnest(keys));
  INSERT INTO {meta}.accepted_key SELECT * FROM unnest(keys) EXCEPT TABLE {meta}.accepted_key
  ON CONFLICT (leaf) DO UPDATE SET constraint_oid = excluded.constraint_oid;
$body$;

-- Starts the repair of the sinks once a relation that the application writes has a primary key again.
CREATE OR REPLACE FUNCTION {meta}.follow_keys() RETURNS void LANGUAGE plpgsql AS $body$
DECLARE
  keys {meta}.accepted_key[];
  replaced_roots oid[];
BEGIN
  IF NOT {has_log} OR NOT EXISTS (SELECT * FROM {meta}.list_leaf_keys() EXCEPT TABLE {meta}.accepted_key) THEN
    RETURN;
  END IF;
  -- The lock holds off handoff steps, and other calls.
  PERFORM pg_advisory_xact_lock({lock_class}, {commit_lock});
  keys := ARRAY(SELECT {meta}.list_leaf_keys());
  replaced_roots := ARRAY(SELECT coalesce(pg_partition_root(leaf)::oid, leaf) FROM {meta}.list_replaced_keys(keys) WHERE constraint_oid <> 0);
  IF EXISTS (SELECT FROM {meta}.list_tables() WHERE root = ANY(replaced_roots)
    AND (shard_key IS NULL OR EXISTS (SELECT FROM {meta}.ownership WHERE is_owner))) THEN
    -- A sink that has a fence takes it as proof that no row has changed, and would skip the repair.
    IF EXISTS (SELECT FROM {meta}.ownership WHERE fence <> 0) THEN
      RETURN;
    END IF;
    PERFORM {meta}.drop_slot();
  END IF;
  PERFORM {meta}.accept_keys(keys);
END
$body$;

-- Accepts each key that this transaction has created anew without updating or deleting a row, as ALTER COLUMN TYPE does.
CREATE OR REPLACE FUNCTION {meta}.accept_recreated_keys() RETURNS void LANGUAGE sql AS $body$
  UPDATE {meta}.accepted_key SET constraint_oid = c.oid FROM pg_constraint c
  WHERE conrelid = leaf AND contype = 'p' AND constraint_oid NOT IN (0, c.oid) AND age(c.xmin) <= 0
    AND pg_stat_get_xact_tuples_updated(leaf) + pg_stat_get_xact_tuples_deleted(leaf) = 0
$body$;
REVOKE ALL ON FUNCTION {meta}.accept_keys, {meta}.follow_keys, {meta}.accept_recreated_keys FROM PUBLIC;
