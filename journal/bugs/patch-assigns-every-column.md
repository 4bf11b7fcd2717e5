# A patch assigned every column

- **Found by:** a model that tested the clients.
- **Symptom:** A trigger for `UPDATE OF price` fired for a patch of another column.
- **Cause:** A patch was sent as the whole row.
- **Fix:** On a table with triggers, the statement assigns only the patched columns.
- **Test:** `TestPatchAssignsOnlyItsColumns`.
- **Cost:** One statement per set of patched columns on such tables.
