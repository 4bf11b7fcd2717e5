# --skip-bad-rows skipped a reordered header

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** The rows after it were saved with swapped columns, over other rows.
- **Cause:** The header was the error of one row, and was recognized only in the same spelling.
- **Fix:** A second header is matched like the first. If its columns differ it ends the import, also with
  `--skip-bad-rows` and before `--from-line`.
- **Test:** `TestRecordThatChangesLaterRowsEndsAnImportThatSkipsBadRows`.
- **Cost:** None.
