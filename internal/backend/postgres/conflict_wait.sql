-- The function of the trigger "~tablesplit_wait", whose name makes it fire after the user's. See conflict_wait.go.
CREATE OR REPLACE FUNCTION {meta}.await_replicated_rows() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
#variable_conflict use_column
DECLARE
  deadline timestamptz := clock_timestamp() + '5s';
  -- A statement needs one ticket for all its rows.
  statement_id text := extract(epoch FROM statement_timestamp())::text;
  is_row_api boolean := current_setting('tablesplit.writer', true) IS NOT DISTINCT FROM 'on';
  ticket int8;
  -- NULL if no row of another write side conflicts, and true if the change of such a row is held.
  is_held boolean;
BEGIN
  WHILE (SELECT bool_or(is_owner) AND NOT bool_and(is_owner) FROM {meta}.ownership) LOOP
    BEGIN
      is_held := ({conflict_query});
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
    IF is_row_api OR clock_timestamp() > deadline THEN
      RAISE 'the row conflicts with a row of another write side, whose latest changes have not reached table % yet', {table_literal}
        USING ERRCODE = 'TS002', DETAIL = 'Catch-up ticket ' || ticket, HINT = 'Retry the transaction.';
    END IF;
    PERFORM pg_sleep(0.01);
  END LOOP;
  RETURN NEW;
END
$body$;
REVOKE ALL ON FUNCTION {meta}.await_replicated_rows FROM PUBLIC;
