# A combined copy kept a dropped column's value for verify

- **Found by:** a model that tested the operator's tools.
- **Symptom:** After `migrate` dropped a column under load, `verify` reported equal rows as corrupt.
- **Cause:** A batch that reached the copy during the migration left the value as a remainder, which only a copy of the
  built-in store needs.
- **Fix:** A copy of a PostgreSQL table ignores remainders, including those that exist.
- **Test:** `TestCombinedCopyKeepsNoValueOfAColumnThatPostgreSQLHasDropped`.
- **Cost:** None.
