# A node with an old schema hides a column's value

- **Found by:** models that tested the clients and the operator's commands.
- **Symptom:** A gateway that was paused during `migrate` returned a row without the new column under its current ETag, so a
  conditional `PUT` erased the value. After a direct `ADD COLUMN`, `If-Match` passed on a row whose new column had changed, and
  `export` omitted the column. After a direct `DROP COLUMN`, every row API request failed.
- **Cause:** Readers skipped what their schema lacked, and the content hash covered only the schema's columns.
- **Fix:** The stored row decides. The gateway refreshes its schema when a value has an entry of an unknown column, and `Export`
  fails there. On PostgreSQL a row is marked if an unmapped column differs from its `attmissingval`. Its read is refused with a
  retryable error, and no content hash passes as its condition. An export of such a table is refused. The row API's binding treats
  a missing column as dropped, unless the table also has a new one: after a rename, writes would silently lose that value.
- **Rejected:** Serving the marked row under an ETag that ends at the migration. The response would still lack a stored value.
  Marking every row of the table would give 412 or 503 for unchanged rows during each migration.
- **Caused by the fix,** and found by a model that tested it: after `DROP a` and `RENAME b TO a`, writes of `b` were discarded. A write
  that sets a missing column is now refused. A rewrite clears `attmissingval`, which marked every row of a table that `migrate`
  refuses. Such a table's rows are read without the new column, as before. Tests:
  `TestRowAPIRefusesAValueForAColumnThatTookADroppedName`, `TestRowAPIReadsATableThatWasRewrittenWithANewColumn`.
- **Cost:** Between a direct `ADD COLUMN` and `migrate`, rows that have a value in it cannot be read through the row API.
- **Left:** A Go client's `Get` keeps the schema of its `Connect`, as documented. An outdated gateway still omits a new column
  that has its default, and a new indexed column from search hits.
- **Tests:** `TestOutdatedSchemaNeverHidesAStoredValue`, `TestRowAPINeverHidesAValueOfAColumnThatTheSchemaLacks`,
  `TestRowAPIContinuesAfterADroppedColumnButNotARenamedOne`.
