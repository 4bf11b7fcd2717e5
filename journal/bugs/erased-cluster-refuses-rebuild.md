# An erased cluster refused the `rebuild` that it asked for

- **Found by:** a model that reviewed [an earlier fix](empty-tables-erase-index.md).
- **Symptom:** Erased tables stayed closed because a combined copy had their rows. The log advised `rebuild`, which
  answered that no split is started.
- **Cause:** The controller was erased too, and `rebuild` needed a split.
- **Fix:** In that state alone, `rebuild` empties the named index or combined copy, and the tables open.
- **Test:** `TestEmptyClusterDoesNotEraseACombinedCopy`.
- **Cost:** None.
