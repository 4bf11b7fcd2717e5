-- The trigger functions that read the shard key. PL/pgSQL has to name a column in its text, so the script runs once for
-- each name that the shard key has in the group, with that name's trigger_suffix. It is idempotent.

-- Checks a row that no statement trigger has covered: one that a routed transaction writes, one that may belong to
-- another shard's table, or one without a statement trigger, as in a new partition or from a subscription.
-- tablesplit's own statements check the ownership themselves. Those of the user's triggers that they fire do not.
CREATE OR REPLACE FUNCTION {meta}.check_row{trigger_suffix}() RETURNS trigger LANGUAGE plpgsql STABLE AS $body$
DECLARE
  key_text text COLLATE "C";
  shard int;
BEGIN
  IF {meta}.is_own_session() AND pg_trigger_depth() = 1 THEN
    RETURN NULL;
  ELSIF OLD.{shard_key} <> NEW.{shard_key} THEN
    IF {is_shard} THEN
      PERFORM {meta}.reject_shard_key_change(TG_RELID);
    END IF;
    PERFORM {meta}.check_snapshot({meta}.compute_shard({format_key}(OLD.{shard_key})::text));
  END IF;
  key_text := {format_key}(coalesce(NEW.{shard_key}, OLD.{shard_key}))::text;
  IF current_setting('{meta}.routed_key', true) = '=' || key_text THEN
    RETURN NULL;
  END IF;
  shard := CASE WHEN {is_shard} OR current_setting('{meta}.routed_key', true) <> '' OR {meta}.is_own_session()
    THEN {meta}.compute_shard(key_text) ELSE {meta}.all_shards() END;
  IF {meta}.is_known_open(shard) IS NOT TRUE THEN
    PERFORM {meta}.check_snapshot(coalesce(shard, -1));
  END IF;
  RETURN NULL;
END
$body$;

-- A row that moves to another partition of a shard fires no AFTER UPDATE trigger.
CREATE OR REPLACE FUNCTION {meta}.check_moving_row{trigger_suffix}() RETURNS trigger LANGUAGE plpgsql STABLE AS $body$
BEGIN
  IF OLD.{shard_key} <> NEW.{shard_key} THEN
    PERFORM {meta}.reject_shard_key_change(TG_RELID);
  END IF;
  RETURN NEW;
END
$body$;

-- Draws a generated shard key again if the fence would refuse it, until it belongs to the transaction's shard.
-- A value that the client has given is never replaced. The proxy, which routes by '#' and a number, sends none to the
-- wrong side. For any other client, the proof is that this statement has taken the value from the sequence.
CREATE OR REPLACE FUNCTION {meta}.draw_shard_key{trigger_suffix}() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
  route text := current_setting('{meta}.routed_key', true);
  target_shard int := CASE WHEN {is_shard} THEN {log} WHEN route ^@ '#' THEN substr(route, 2)::int
    ELSE {meta}.compute_shard(substr(route, 2)) END;
  drawn_shard int := {meta}.compute_shard({format_key}(NEW.{shard_key})::text);
  generator record;
BEGIN
  IF (drawn_shard <> target_shard AND target_shard < {shard_count}) IS NOT TRUE
    OR EXISTS (SELECT FROM {meta}.ownership WHERE shard = drawn_shard AND is_owner) THEN
    RETURN NEW;
  END IF;
  -- Any role can attach the function to a table of its own, which has no generator.
  SELECT * INTO generator FROM {meta}.list_key_generators() WHERE root = coalesce(pg_partition_root(TG_RELID), TG_RELID);
  IF NOT FOUND OR (route ^@ '#') IS NOT TRUE AND (NEW.{shard_key}::text = {meta}.get_current_value(generator.sequence)
    AND NEW.{shard_key}::text <> current_setting('{meta}.earlier_key', true)) IS NOT TRUE THEN
    RETURN NEW;
  END IF;
  FOR attempt IN 1..64 * {shard_count} LOOP
    IF generator.sequence IS NULL THEN
      EXECUTE 'SELECT ' || generator.expression INTO NEW.{shard_key};
    ELSE
      NEW.{shard_key} := nextval(generator.sequence);
    END IF;
    EXIT WHEN {meta}.compute_shard({format_key}(NEW.{shard_key})::text) = target_shard;
  END LOOP;
  RETURN NEW;
END
$body$;

-- A new partition gets clones of the row triggers, for which its creator needs this privilege.
GRANT EXECUTE ON FUNCTION {meta}.check_row{trigger_suffix}, {meta}.check_moving_row{trigger_suffix},
  {meta}.draw_shard_key{trigger_suffix} TO PUBLIC;
