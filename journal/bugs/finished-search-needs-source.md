# A restarted index of a finished split needed the source

- **Found by:** a model that tested the lifecycle commands.
- **Symptom:** With the source switched off after `finish`, searches failed after a restart of the search nodes.
- **Cause, fix and cost:** See [the same find on the built-in store](index-recovery-needs-total-table.md).
- **Test:** `TestIndexRecoversWithoutTheTotalTable`.
