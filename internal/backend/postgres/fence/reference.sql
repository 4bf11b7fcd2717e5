-- The guards of the reference tables. The script is idempotent.

-- Raises an error unless this store takes writes of reference table target, which it then does until the transaction ends.
CREATE OR REPLACE FUNCTION {meta}.check_reference_write(target regclass) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
BEGIN
  IF {is_shard} THEN
    IF NOT EXISTS (SELECT FROM {meta}.flag WHERE name = 'references released') THEN
      RAISE 'table % is a reference table, and is read-only on a shard', target
        USING ERRCODE = 'read_only_sql_transaction', HINT = 'Send the write to the source.';
    END IF;
  ELSIF NOT pg_try_advisory_xact_lock_shared({lock_class}, {reference_lock}) THEN
    RAISE 'reference table % is being closed', target USING ERRCODE = 'TS002', HINT = 'Retry the transaction.';
  ELSIF current_setting('transaction_isolation') <> 'read committed'
    AND EXISTS (SELECT FROM {meta}.database_identity WHERE currtid2('{meta}.database_identity', ctid) <> ctid) THEN
    RAISE 'the state of reference table % changed after the snapshot of the transaction', target
      USING ERRCODE = 'serialization_failure', HINT = 'Retry the transaction.';
  ELSIF EXISTS (SELECT FROM {meta}.flag WHERE name = 'references released') THEN
    RAISE 'the split is retired, and no change of reference table % would reach the shards', target
      USING ERRCODE = 'read_only_sql_transaction', HINT = 'Send the write to every shard.';
  ELSIF EXISTS (SELECT FROM {meta}.ownership WHERE confirmed_incarnation <> (SELECT {meta}.get_incarnation())) THEN
    PERFORM {meta}.check_database();
  END IF;
END
$body$;

-- Waits for the transactions that check_reference_write() has admitted in the source, and refuses new ones until this one
-- ends. The new row version shows that to an earlier snapshot.
CREATE OR REPLACE FUNCTION {meta}.drain_reference_writers() RETURNS void LANGUAGE sql AS $body$
  SELECT pg_advisory_xact_lock({lock_class}, {reference_lock});
  UPDATE {meta}.database_identity SET generation = generation;
$body$;

-- Returns the tables that a co-located table refers to, directly or through reference tables.
CREATE OR REPLACE FUNCTION {meta}.list_referenced_tables() RETURNS SETOF oid LANGUAGE sql STABLE AS $body$
  WITH RECURSIVE referenced(relation) AS (
    SELECT parent_root FROM {meta}.list_foreign_keys()
    UNION SELECT confrelid FROM referenced JOIN pg_constraint ON conrelid = relation AND contype = 'f'
      WHERE confrelid IN (SELECT root FROM {meta}.list_tables()))
  TABLE referenced
$body$;

-- On a shard, refuses a write to a reference table. On the source, refuses to take away a referenced key unless this
-- side has every row that could refer to it, which it then keeps until the transaction ends.
CREATE OR REPLACE FUNCTION {meta}.guard_reference() RETURNS trigger LANGUAGE plpgsql AS $body$
BEGIN
  IF NOT {is_shard} OR current_setting('session_replication_role') <> 'replica' THEN
    PERFORM {meta}.check_reference_write(TG_RELID);
  END IF;
  IF NOT {is_shard} AND EXISTS (SELECT FROM {meta}.list_foreign_keys(TG_RELID), unnest(parent_columns) column_name
    WHERE parent_root = TG_RELID AND to_jsonb(OLD) -> column_name IS DISTINCT FROM to_jsonb(NEW) -> column_name) THEN
    BEGIN
      PERFORM {meta}.check_shard({meta}.all_shards());
    EXCEPTION WHEN SQLSTATE 'TS001' OR SQLSTATE 'TS004' THEN
      RAISE 'a row of reference table % cannot be deleted or get another key while a shard is cut over', TG_RELID::regclass
        USING ERRCODE = 'restrict_violation', DETAIL = 'Rows on the shards may refer to it.',
          HINT = 'Mark the row as unused instead, or roll the split back first.';
    END;
  END IF;
  RETURN coalesce(NEW, OLD);
END
$body$;

-- A source that has started may have lost a row that a write side refers to. The confirmation inserts it again, so until
-- then no other row may take its key. This runs before the statement, and so before a default draws from a sequence.
CREATE OR REPLACE FUNCTION {meta}.guard_reference_insert() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
BEGIN
  PERFORM {meta}.check_reference_write(TG_RELID);
  IF (EXISTS (SELECT FROM {meta}.ownership WHERE confirmed_incarnation <> (SELECT {meta}.get_incarnation()))
      OR EXISTS (SELECT FROM {meta}.flag WHERE name ^@ 'lacks reference rows'))
    AND {meta}.is_own_session() IS NOT TRUE AND (SELECT has_fence FROM {meta}.store)
    AND TG_RELID IN (SELECT {meta}.list_referenced_tables()) THEN
    RAISE 'the database was restarted or restored, and tablesplit has not yet compared reference table % with every '
      'shard', TG_RELID::regclass
      USING ERRCODE = 'TS002', HINT = 'Retry the transaction. The comparison needs a splitter or a gateway.';
  END IF;
  RETURN NULL;
END
$body$;

REVOKE ALL ON FUNCTION {meta}.guard_reference_insert, {meta}.drain_reference_writers FROM PUBLIC;
-- guard_reference() runs as the application.
GRANT EXECUTE ON FUNCTION {meta}.list_foreign_keys, {meta}.list_tables, {meta}.check_reference_write TO PUBLIC;
