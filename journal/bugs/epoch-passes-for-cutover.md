# A restore around an `abort` cuts over, or forgets deletes

- **Found by:** a model that tested the operator's commands.
- **Symptom:** After an `abort` that met a restart, a later restore of the source made shards the write side that were never
  cut over. With the source's backup from between an `abort` and a `start`, deleted rows returned without a file.
- **Cause:** A confirmation moved both tables to epoch 3 to hide a sink that had lost an `abort`, and any epoch above 1 counted
  as a cutover. The skip also applied to a sink of a later split, and cleared the copied ranges from which deletes are found.
  A rollback in an earlier split left such an epoch too.
- **Fix:** The sink alone becomes stale, in its own epoch, and only if its split is the older one. `abort` records its epoch in
  both tables, and that epoch counts as not cut over.
- **Missed at first:** Only the shard had the record. A model that tested the fix emptied the shards' disks after the `abort`, which
  also makes the tables skip an epoch. The record now follows such a skip.
- **Cost:** A field in a shard's state, from cluster version 5 on.
- **Left:** A second split whose `abort` ran on an earlier release has no record. A restart during a first cutover's fence
  also raises the epoch, though only after a command and a passed verify.
- **Tests:** `TestRestoredSourceStaysTheWriteSideOfASplitWithoutACutover`, `TestLostAbortOrStartKeepsTheEpoch`.
