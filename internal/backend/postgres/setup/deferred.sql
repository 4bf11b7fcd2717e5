-- Changes that lock the user's table, or that a process of an earlier release cannot work with. The script runs in the
-- background once cluster version 3 is active, on a store of format 2 that may have no log. It is idempotent.

DO $body$ BEGIN
  IF to_regproc('{meta}.install_early_checks') IS NOT NULL THEN
    PERFORM {meta}.install_early_checks() FROM {meta}.store WHERE has_fence OR {is_shard};
  END IF;
END $body$;
