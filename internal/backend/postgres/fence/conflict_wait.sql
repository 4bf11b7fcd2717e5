-- Reports whether one of keys has a held row. An insert also finds one that is newer than the transaction's snapshot.
CREATE OR REPLACE FUNCTION {meta}.is_any_key_held(keys bytea[]) RETURNS boolean LANGUAGE plpgsql SET lock_timeout = '10ms' AS $body$
BEGIN
  INSERT INTO {meta}.held_row SELECT 0, 0, 0, 0, now(), 0, key, '', '' FROM unnest(keys) key;
  RAISE 'roll back the block';
EXCEPTION WHEN raise_exception OR program_limit_exceeded THEN
  RETURN false;
WHEN unique_violation OR lock_not_available THEN
  RETURN true;
END
$body$;
REVOKE ALL ON FUNCTION {meta}.is_any_key_held FROM PUBLIC;

-- The function of the trigger "~tablesplit_wait", whose name makes it fire after the user's. There is one for each
-- table that needs it. See conflict_wait.go.
CREATE OR REPLACE FUNCTION {meta}.await_replicated_rows{table_suffix}() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
#variable_conflict use_column
DECLARE
  start_time timestamptz := clock_timestamp();
  has_written boolean := current_setting('{meta}.has_written', true) IS NOT DISTINCT FROM 'on';
  -- With a deferrable constraint that spans shards, a new value of its columns waits for every open writer. See deferrable.go.
  {is_deferrable_declaration}
  -- A statement needs one ticket for all its rows.
  statement_id text := extract(epoch FROM statement_timestamp())::text;
  is_row_api boolean := current_setting('tablesplit.writer', true) IS NOT DISTINCT FROM 'on';
  ticket int8;
  -- The rows of other write sides that NEW conflicts with, or NULL.
  conflicting_keys bytea[];
  is_answered boolean;
  -- The last value of catch_up_progress, and the time at which it was first read.
  progress int8;
  progress_time timestamptz := start_time;
BEGIN
  IF current_setting('{meta}.is_trial', true) = 'on' THEN
    RETURN NEW;
  ELSIF TG_RELID IS DISTINCT FROM to_regclass({table_literal}) THEN
    IF NOT EXISTS (SELECT FROM pg_partition_ancestors(TG_RELID) WHERE relid = to_regclass({table_literal})) THEN
      RETURN NEW; -- Any role can attach the function to a table of its own.
    END IF;
  END IF;
  WHILE (SELECT bool_or(is_owner) AND NOT bool_and(is_owner) FROM {meta}.ownership) LOOP
    BEGIN
      IF TG_OP = 'UPDATE' THEN
        EXIT WHEN {keeps_values};
      END IF;
      -- The lookup's predicate locks would make transactions fail that insert into the same index page. A trial write
      -- takes none, so the lookup runs only if that fails.
      IF ticket IS NULL AND current_setting('transaction_isolation') = 'serializable' THEN
        BEGIN
          PERFORM set_config('{meta}.is_trial', 'on', true), set_config('lock_timeout', '100ms', true);
          IF EXISTS (SELECT FROM pg_rewrite WHERE ev_class IN (TG_RELID, to_regclass({table_literal})))
            OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid IN (TG_RELID, to_regclass({table_literal}))
              AND tgname !~ '^[!~]?tablesplit_' AND tgfoid <> 'unique_key_recheck'::regproc) THEN
            IF is_deferrable THEN
              RAISE 'session_replication_role would also disable the deferrable constraint';
            END IF;
            SET LOCAL session_replication_role = replica;
          END IF;
          IF TG_OP = 'UPDATE' THEN
            PERFORM set_config('enable_seqscan', 'off', true), set_config('jit', 'off', true);
            EXECUTE format('DELETE FROM ONLY %s WHERE ctid = $1', TG_RELID::regclass) USING OLD.ctid;
          END IF;
          {trial_insert}
          IF is_deferrable THEN
            EXECUTE (SELECT coalesce('SET CONSTRAINTS ' || string_agg(format('%s.%I', connamespace::regnamespace, conname), ', ') || ' IMMEDIATE', '')
              FROM pg_constraint WHERE conrelid = TG_RELID AND condeferrable);
          END IF;
          RAISE SQLSTATE 'TS000';
        EXCEPTION WHEN SQLSTATE 'TS000' THEN
          EXIT;
        WHEN OTHERS THEN
        END;
      END IF;
      {conflict_lookup}
    EXCEPTION WHEN syntax_error_or_access_rule_violation THEN
      EXIT; -- The table was altered, and the function is yet to be generated again.
    END;
    EXIT WHEN conflicting_keys IS NULL;
    PERFORM {meta}.check_shard({meta}.compute_shard(shard_key))
      FROM unnest(ARRAY[{format_key}(OLD.{shard_key})::text, {format_key}(NEW.{shard_key})::text]) shard_key
      WHERE shard_key IS NOT NULL;
    IF NOT is_row_api AND current_setting('tablesplit.catch_up_statement', true) IS DISTINCT FROM statement_id || '{meta}'
      OR coalesce(current_setting('tablesplit.catch_up_ticket', true), '') = '' THEN
      PERFORM set_config('tablesplit.catch_up_statement', statement_id || '{meta}', true),
        set_config('tablesplit.catch_up_ticket', nextval('{meta}.catch_up_request')::text, true),
        pg_advisory_xact_lock_shared({ticket_holder_lock});
    END IF;
    ticket := current_setting('tablesplit.catch_up_ticket');
    is_answered := pg_sequence_last_value('{meta}.catch_up_answer') >= ticket;
    IF is_answered THEN
      EXIT WHEN NOT {meta}.is_any_key_held(conflicting_keys);
    END IF;
    IF progress IS DISTINCT FROM pg_sequence_last_value('{meta}.catch_up_progress') THEN
      SELECT pg_sequence_last_value('{meta}.catch_up_progress'), clock_timestamp() INTO progress, progress_time;
    END IF;
    IF is_row_api OR clock_timestamp() > least(progress_time + '5s', start_time + '30s') THEN
      RAISE 'the row conflicts with a row of another write side, whose latest changes have not reached table % yet', {table_literal}
        USING ERRCODE = 'TS002', DETAIL = 'Catch-up ticket ' || ticket, HINT = 'Retry the transaction.';
    END IF;
    -- A held row can wait for this transaction, or for one that it blocks. So can the stream's own write.
    -- The creation of a slot waits for every transaction, and holds back no row.
    IF clock_timestamp() > start_time + '500ms' AND (is_deferrable AND is_answered AND has_written OR EXISTS (
        SELECT FROM pg_locks waiting WHERE locktype = 'transactionid' AND NOT granted AND pg_backend_pid() = ANY(pg_blocking_pids(pid))
          AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE active_pid = waiting.pid)
          AND (is_deferrable AND is_answered OR pid IN (SELECT pid FROM pg_locks
            WHERE locktype = 'advisory' AND objsubid = 1 AND (classid::int8 << 32 | objid::int8) = {sink_writer_lock})))) THEN
      RAISE deadlock_detected USING HINT = 'Retry the transaction.', MESSAGE = format('the row conflicts with a row of another '
        'write side, whose latest changes cannot reach table %s until this transaction ends', {table_literal});
    END IF;
    IF has_written THEN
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
GRANT EXECUTE ON FUNCTION {meta}.await_replicated_rows{table_suffix} TO PUBLIC;
