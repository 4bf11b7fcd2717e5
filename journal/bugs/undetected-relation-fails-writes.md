# A cutover missed relations that a trigger uses

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** Writes on the shards failed with 42P01.
- **Cause:** A name counted as a relation only directly after a keyword, and `nextval('name'::text)` has no entry in
  `pg_depend`.
- **Fix:** `fromListTracker` finds the items after a comma, a parenthesis and `USING`. `%ROWTYPE`, `TRUNCATE`,
  `currval`, `setval` and such defaults count too.
- **Test:** `TestCutoverIsRefusedForARelationInAnyPartOfAFromList`.
- **Cost:** None.
