# A write that a trigger skipped was acknowledged

- **Found by:** a model that tested the clients.
- **Symptom:** A `BEFORE` trigger returned NULL for an update or a delete, and the client got 200.
- **Cause:** Row counts were ignored.
- **Fix:** A short count is 400, unless the row already has the given values.
- **Test:** `TestWriteThatATriggerSkipsIsRefused`.
- **Cost:** A third round trip for tables with triggers.
