-- Changes that lock the user's table. In an existing store the script runs in the background, after the function scripts,
-- and is retried until it gets its locks. The store may have no log. The script is idempotent.

DO $body$ BEGIN
  IF to_regproc('{meta}.install_early_checks') IS NOT NULL THEN
    PERFORM {meta}.install_early_checks() FROM {meta}.store WHERE has_fence OR {is_shard};
  END IF;
END $body$;
