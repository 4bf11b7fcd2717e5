-- Recognizes a sink's cursor from a history that the server has lost without a restart. The script is idempotent.

-- The highest position that the reader of each term may have given to a sink. A crash empties the table. That loses
-- no commit that a sink has, and after a killed backend the log does not jump, so an older row would look like a loss.
CREATE UNLOGGED TABLE IF NOT EXISTS {meta}.reader_reservation (
  term numeric PRIMARY KEY,
  position int8 NOT NULL,
  -- Whether every later reader adds its row. One of an earlier release does not.
  is_exhaustive boolean NOT NULL
) WITH (fillfactor = 10);

-- A cursor below the end of the last jump is left to the rules for jumps.
CREATE OR REPLACE FUNCTION {meta}.is_cursor_lost(cursor_term numeric, cursor_position int8) RETURNS boolean LANGUAGE plpgsql AS $body$
BEGIN
  RETURN (SELECT bool_or(is_exhaustive) AND cursor_position > max(position) FROM {meta}.reader_reservation WHERE term <= cursor_term)
    AND (SELECT cursor_position > coalesce(upper(jump), 0) AND incarnation = {meta}.get_incarnation() FROM {meta}.log_head);
END
$body$;

-- Records a reservation and returns true, or restarts the log if it has lost one of the issued cursors.
CREATE OR REPLACE FUNCTION {meta}.reserve_cursor(next_term numeric, next_position int8, issued_terms numeric[], issued_positions int8[])
RETURNS boolean LANGUAGE plpgsql AS $body$
DECLARE
  issued record;
BEGIN
  FOR issued IN SELECT * FROM unnest(issued_terms, issued_positions) AS given(term, position) WHERE {meta}.is_cursor_lost(term, position) LOOP
    PERFORM pg_advisory_xact_lock({lock_class}, {commit_lock});
    PERFORM {meta}.restart_log(issued.position) WHERE {meta}.is_cursor_lost(issued.term, issued.position);
    RETURN false;
  END LOOP;
  -- The issued positions matter after a crash.
  SELECT greatest(next_position, max(position)) INTO next_position FROM unnest(issued_positions) position;
  SET LOCAL synchronous_commit = off;
  INSERT INTO {meta}.reader_reservation AS stored
    VALUES (next_term, next_position, EXISTS (SELECT FROM {meta}.applied_script WHERE name = 'deferred'))
    ON CONFLICT (term) DO UPDATE SET position = greatest(stored.position, excluded.position), is_exhaustive = excluded.is_exhaustive;
  RETURN true;
END
$body$;
REVOKE ALL ON FUNCTION {meta}.is_cursor_lost, {meta}.reserve_cursor FROM PUBLIC;
