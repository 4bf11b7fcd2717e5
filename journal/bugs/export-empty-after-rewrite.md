# An export before start could write no row

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** 19 to 25 of 150 exports were empty with exit status 0, while another session reloaded or rewrote the
  table.
- **Cause:** The snapshot was taken before the lock, and a rewritten table is empty for older snapshots.
- **Fix:** `readUninstalled` locks first, and reads the columns again under the lock.
- **Test:** `TestExportThatWaitsForARewriteHasEveryRow`.
- **Cost:** One more catalog query for each such read.

That query resets the text settings, also those of `SET LOCAL`, so they are set again after it.
