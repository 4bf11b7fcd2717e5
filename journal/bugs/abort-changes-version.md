# An abort or a dropped column fails a valid `If-Match`

- **Found by:** models that tested the row API on PostgreSQL.
- **Verdict:** Fixed by [an ETag with two parts](../opaque-etags.md), which is the third option below.
- **Symptom:** `If-Match` gets 412 for a row that nobody has written since its read.
- **Cause:** `abort` drops `row_version`, so each row falls back to the hash of its contents. That hash covers every
  column, so `DROP COLUMN` changes it too.
- **Tests:** `TestETagOnPostgreSQLMatchesUntilItsRowIsWritten`.
- **Options**, by reasoning:
  - Keep `row_version`. An ETag does not expire, so the table would stay for good, and `abort` promises to remove it. Its
    epochs can also exceed the next split's, so a copied row would win over a newer write.
  - Keep it beside the receipts, for conditions only. That would cover the first 6 minutes after an abort.
  - Add the hash to each ETag. That changes the format of versions for released clients.
  - For a dropped column, store every row's hash first. That writes an entry for each row of the table.
