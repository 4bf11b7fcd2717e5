-- Removes what only format 1 has, under the table's lock. log_tables.sql and the function scripts run next, in the same
-- transaction. Markers and positions are the same in both formats, so the slot and every cursor stay valid.

-- The total table's log continues above the versions that are derived from the contents of rows.
SELECT {meta}.append_marker(CASE WHEN {is_shard} THEN 0 ELSE {first_position} END, '');
DROP FUNCTION {meta}.count_change, {meta}.check_truncate CASCADE;
DROP FUNCTION {meta}.take_value, {meta}.check_move, {meta}.enable_fence, {meta}.skip_positions;
DROP SEQUENCE {meta}.saved_lastval, {meta}.lastval_needs_grant_to_splitter;
-- The sequence's file identifies the incarnation, and its value is above every probe so far.
ALTER SEQUENCE {meta}.position RENAME TO probe;
UPDATE {meta}.store SET has_fence = EXISTS (SELECT FROM {meta}.ownership WHERE epoch > 1 OR fence <> 0
  OR confirmed_incarnation <> {meta}.get_incarnation()) WHERE NOT {is_shard};
DO $body$ BEGIN
  EXECUTE format('ALTER TABLE %s REPLICA IDENTITY %s', {table_literal}, coalesce(
    (SELECT min(substring(statement FROM {identity_pattern})) FROM {meta}.store, unnest(undo) statement), 'DEFAULT'));
EXCEPTION WHEN undefined_object THEN
  -- The index of the original identity was dropped, so the identity stays FULL.
END $body$;
