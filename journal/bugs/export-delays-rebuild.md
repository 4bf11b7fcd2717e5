# An export delayed `rebuild` on PostgreSQL

- **Found by:** a model that tested the clients and connectors, as a lead.
- **Symptom:** `rebuild shard/N` waited until an export of that shard ended, which a stalled client can put off without end.
- **Cause:** The rebuild's `TRUNCATE` waits for every reader of the table.
- **Fix:** An export holds an advisory lock, and the rebuild ends the sessions with that lock first. The export's retry
  then fails with "not ready", as for any incomplete copy.
- **Test:** `TestRebuildEndsAnExportOfItsTable`.
- **Cost:** One more statement for each exported store.

The lead also named `start`. With the default table it took 1.5 s beside a stalled export. A table whose replica identity
has to change still waits for every reader, by reading. Ending the export there was rejected: its rows are valid, and
`start` continues by itself.
