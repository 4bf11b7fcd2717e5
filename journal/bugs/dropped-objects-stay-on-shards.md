# A shard kept routines and types that the source had dropped

- **Found by:** a model that tested the operator's commands (dropped-function-stays-on-shards,
  recreated-enum-keeps-old-values, changed-owner-skips-shards).
- **Symptom:** Triggers called a dropped overload. An enum that was created again kept its old values, one of which then
  stopped a stream. A `SECURITY DEFINER` function kept its old owner.
- **Cause:** A shard's objects were read only under the names that the source still had, and without their owners.
- **Fix:** A shard drops tablesplit's own overloads, casts and operators that compete with the source's. It renames an
  unused type that cannot become the source's. The owner of such a function is compared.
- **Cost:** One catalog query for each phase.
- **Test:** `TestWriteSideLosesWhatTheSourceHasDropped`.
