# A new column with a backfill and NOT NULL never reached the shards

- **Found by:** a model that tested PostgreSQL's capture.
- **Symptom:** `migrate` retried forever, with the streams stopped.
- **Cause:** The shards got the column as `NOT NULL`, and its values were in the log, which waited for that step.
- **Fix:** A column without a missing value is added as nullable. If rows violate a new constraint, `synchronize` waits
  for the source's changes and tries again.
- **Test:** `TestNotNullColumnIsAddedBeforeTheStreamBringsItsValues`.
- **Cost:** Such a migration completes only while the streams run.
