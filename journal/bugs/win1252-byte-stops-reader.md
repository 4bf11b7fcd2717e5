# A byte without a Unicode mapping stopped the reader for good

- **Found by:** a model that replayed public bug reports of similar tools.
- **Symptom:** After 0x9D was stored under `WIN1252`, the reader failed with 22P05, also once the row was corrected.
- **Cause:** The byte stays in the WAL, and each session replayed it.
- **Fix:** The reader drops the slot. Other changes flow again, and the repair completes once no row has such a byte.
- **Limit:** The byte itself is still not copied, because cells are UTF-8. Until it is corrected, handoffs are refused.
- **Failed attempt:** A conversion of our own that maps every byte. The server refuses its `LATIN1` function for another
  encoding, and a function in SQL. Conversion in the client was not built: the server also converts for keys and hashes.
- **Test:** `TestTextWithoutAUnicodeMappingKeepsTheSinksIncompleteUntilItIsCorrected`.
- **Cost:** A repair per such change.
