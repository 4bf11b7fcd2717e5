# A queued writer stalled the stream for 5 s

- **Found by:** a model that reviewed the fix of [deleted-row-blocks-insert](deleted-row-blocks-insert.md).
- **Symptom:** An update that duplicated a moved row got TS002 after 5 s, if another writer waited for the updated row.
- **Cause:** The stream passed the update, but waited for the writer behind it.
- **Fix, test and cost:** Those of [deferrable-conflict-always-deadlocks](deferrable-conflict-always-deadlocks.md):
  the stream waits for no writer while one has a ticket. The update gets 23505 after 0.3 s.
