-- The function of the trigger "~tablesplit_wait", whose name makes it fire after the user's. See conflict_wait.go.
CREATE OR REPLACE FUNCTION {meta}.await_replicated_rows() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
#variable_conflict use_column
DECLARE
  start_time timestamptz := clock_timestamp();
  has_written boolean := current_setting('{meta}.has_written', true) IS NOT DISTINCT FROM 'on';
  -- With a deferrable constraint that spans shards, the stream waits for every open writer. See deferrable.go.
  is_deferrable boolean;
  -- A statement needs one ticket for all its rows.
  statement_id text := extract(epoch FROM statement_timestamp())::text;
  is_row_api boolean := current_setting('tablesplit.writer', true) IS NOT DISTINCT FROM 'on';
  ticket int8;
  -- NULL if no row of another write side conflicts, and true if the change of such a row is held.
  is_held boolean;
BEGIN
  IF TG_RELID IS DISTINCT FROM to_regclass({table_literal}) THEN
    IF NOT EXISTS (SELECT FROM pg_partition_ancestors(TG_RELID) WHERE relid = to_regclass({table_literal})) THEN
      RETURN NEW; -- Any role can attach the function to a table of its own.
    END IF;
  END IF;
  WHILE (SELECT bool_or(is_owner) AND NOT bool_and(is_owner) FROM {meta}.ownership) LOOP
    BEGIN
      {conflict_lookup}
    EXCEPTION WHEN syntax_error_or_access_rule_violation THEN
      EXIT; -- The table was altered, and the function is yet to be generated again.
    END;
    EXIT WHEN is_held IS NULL;
    PERFORM {meta}.check_shard({meta}.compute_shard(NEW.{shard_key}::text)) WHERE NEW.{shard_key} IS NOT NULL;
    IF NOT is_row_api AND current_setting('tablesplit.catch_up_statement', true) IS DISTINCT FROM statement_id || '{meta}'
      OR coalesce(current_setting('tablesplit.catch_up_ticket', true), '') = '' THEN
      PERFORM set_config('tablesplit.catch_up_statement', statement_id || '{meta}', true),
        set_config('tablesplit.catch_up_ticket', nextval('{meta}.catch_up_request')::text, true);
    END IF;
    ticket := current_setting('tablesplit.catch_up_ticket');
    EXIT WHEN NOT is_held AND pg_sequence_last_value('{meta}.catch_up_answer') >= ticket;
    IF is_row_api OR clock_timestamp() > start_time + '5s' THEN
      RAISE 'the row conflicts with a row of another write side, whose latest changes have not reached table % yet', {table_literal}
        USING ERRCODE = 'TS002', DETAIL = 'Catch-up ticket ' || ticket, HINT = 'Retry the transaction.';
    END IF;
    IF has_written THEN
      IF clock_timestamp() > start_time + '500ms' AND (is_deferrable OR EXISTS (
          SELECT FROM pg_locks waiting JOIN pg_locks sink USING (pid) WHERE waiting.locktype = 'transactionid' AND NOT waiting.granted
            AND sink.locktype = 'advisory' AND sink.objsubid = 1 AND (sink.classid::int8 << 32 | sink.objid::int8) = {sink_writer_lock}
            AND pg_backend_pid() = ANY(pg_blocking_pids(pid)))) THEN
        RAISE deadlock_detected USING HINT = 'Retry the transaction.', MESSAGE = format('the row conflicts with a row of another '
          'write side, whose latest changes cannot reach table %s until this transaction ends', {table_literal});
      END IF;
      PERFORM pg_sleep(0.01);
      CONTINUE;
    END IF;
    -- The stream does not wait for a holder of this lock. The rollback of the block releases it.
    BEGIN
      PERFORM pg_advisory_xact_lock_shared({sink_writer_lock}), pg_sleep(0.01);
      RAISE 'release the lock';
    EXCEPTION WHEN raise_exception THEN
    END;
  END LOOP;
  IF NOT has_written THEN
    PERFORM set_config('{meta}.has_written', 'on', true);
  END IF;
  RETURN NEW;
END
$body$;
-- A new partition gets a clone of the trigger, for which its creator needs this privilege.
GRANT EXECUTE ON FUNCTION {meta}.await_replicated_rows TO PUBLIC;
