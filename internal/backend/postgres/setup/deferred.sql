-- Changes that lock the user's table. In an existing store the script runs in the background, after the function scripts,
-- and is retried until it gets its locks. The store may have no log. The script is idempotent.

DO $body$ BEGIN
  IF to_regproc('{meta}.upgrade_fence') IS NOT NULL THEN
    PERFORM {meta}.upgrade_fence();
    PERFORM {meta}.refresh_rules();
  END IF;
END $body$;
