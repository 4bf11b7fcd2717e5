# A combined copy stored rows under rounded keys

- **Found by:** an earlier model whose report was lost. This case was reconstructed from its name.
- **Symptom:** Two rows of the built-in store whose timestamp keys differ below a microsecond replaced and deleted each
  other in a PostgreSQL copy.
- **Cause:** Only values had a remainder, and the key was rounded silently.
- **Fix:** Such a row is held, so `status` names it and the copy counts as lagging. Its delete leaves the table alone.
- **Left:** The copy's primary key has no way to store it: `timestamptz` has microseconds, and `text` no U+0000.
  Other column types would break the user's queries. `TestKnownBugCombinedCopyLacksValuesThatPostgreSQLCannotStore` shows
  that, and the rounded values that plain SQL sees in the other columns.
- **Test:** `TestCombinedCopyStoresNoRowUnderARoundedKey`.
- **Cost:** A combined copy validates each key.
