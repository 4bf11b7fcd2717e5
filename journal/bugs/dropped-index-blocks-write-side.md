# A dropped index blocked a shard for as long as a reader was open

- **Found by:** a model that tested the operator's commands.
- **Symptom:** Every statement on a shard waited behind `DROP INDEX` until a dump had ended.
- **Cause:** Step 4 had no `lock_timeout`, for the sake of its concurrent builds.
- **Fix:** On a write side only those and validations wait without a limit. Any other statement gives up after 0.2 s, and
  is repeated.
- **Cost:** One round trip for each statement.
- **Test:** `TestWriteSideNeverLacksBothVersionsOfAnObject`.
