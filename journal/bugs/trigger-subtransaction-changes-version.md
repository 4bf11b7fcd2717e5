# A row lacked the version that its write returned

- **Found by:** a model that tested the clients.
- **Symptom:** `If-Match` with the returned version got 412 if a trigger with `EXCEPTION` had updated the row. The same
  held after a suppressed redundant update, and for a table with only key columns.
- **Cause:** The row's `xmin` was not the transaction's.
- **Fix:** The transaction writes such a row once more, without a change and without triggers.
- **Test:** `TestRowKeepsTheVersionThatItsWriteReturned`.
- **Cost:** Up to two round trips where a trigger changed or skipped a row of the table.
