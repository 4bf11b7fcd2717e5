# A statement on a role's or a temporary table changed the split table

- **Found by:** a model that tested the proxy's routing (`set-role-writes-wrong-table`,
  `temporary-table-write-reaches-shard`), and a model that reviewed the code.
- **Symptom:** After `SET ROLE`, a routine's `SET LOCAL search_path` or `CREATE TEMP TABLE items AS`, a `DELETE` removed
  rows of the group's table. Under `transform_null_equals`, `column = NULL` ran on one shard.
- **Cause:** `"$user"` stood for the login's role, the statement was planned before a routine's settings were read, and a
  guard on the text was to keep temporary tables from a group's name.
- **Fix:** The server reports the role, the path, `transform_null_equals` and the temporary relations with a group's name,
  before the next statement is planned. The guard and its refusal are gone.
- **Cost:** One round trip after `SET ROLE` or DDL in a transaction.
- **Test:** `TestStatementsRunWithTheirSessionsState`.
