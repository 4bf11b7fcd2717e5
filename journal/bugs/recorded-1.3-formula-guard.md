# Import kept a formula guard in tab-separated files

- **Found by:** a model that compiled the recorded faults.
- **Symptom:** `'=1+1` was stored with its apostrophe, and without a note.
- **Cause:** Every tab-separated file counted as the output of a database.
- **Fix:** If the file can be such output, the field is an error that names `--raw-text` and `--escapes none`. Otherwise
  the guard is removed as with commas.
- **Test:** `TestInputWithTwoReadingsIsRefusedBeforeAWrongRowIsSaved`, `TestInputWithOneReadingNeedsNoOption`.
- **Cost:** None.

Verdict: fixed.
