# A conditional PUT stored NULL for defaults

- **Found by:** a model that reviewed the fix of [patch-assigns-every-column](patch-assigns-every-column.md), which
  caused it.
- **Symptom:** `PUT` with `If-Match: *` on a table with a trigger stored NULL in omitted columns.
- **Cause:** That request is a patch with omitted columns, and the list of unpatched columns replaced theirs.
- **Fix:** `buildUpdate` takes both lists.
- **Test:** The last step of `TestPatchAssignsOnlyItsColumns`.
- **Cost:** None.
