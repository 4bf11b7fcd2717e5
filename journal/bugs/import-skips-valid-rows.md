# --skip-bad-rows dropped the rows after an unclosed quote

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** 895 valid rows were missing, and one bad row was reported.
- **Cause:** The quote joined all lines up to the next one into a record, which was skipped as a whole.
- **Fix:** A malformed record of several lines, or a malformed JSON object that contains another, ends the import. Every
  error for a record of several lines names the last one.
- **Test:** `TestRecordThatChangesLaterRowsEndsAnImportThatSkipsBadRows`.
- **Cost:** The user corrects that line and continues with `--from-line`.

Rejected: continuing at the second line of the record. Text inside a real quoted field could then be saved as rows.
