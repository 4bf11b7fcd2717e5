# Code that no name in a statement leads to read or locked the total tables

- **Found by:** a model that compared the proxy with an unsplit database, and one that reviewed the code.
- **Symptom:** An unsplit table's `CHECK`, `crosstab`, an operator's function and a reference table's policy read the total
  tables without the wait, or one shard. `FOR UPDATE` in dynamic SQL locked the total table's copy and excluded no writer.
  `tableoid` and `row_security_active` gave a shard's answer.
- **Cause:** What the planner's catalog did not list counted as harmless.
- **Fix:** The catalog has constraints, index expressions, trigger conditions, domains, casts, operators, aggregates and
  parameter defaults. A routine in another language, or one in C that takes a text or is a trigger, may read the group unless it
  is `IMMUTABLE` or of a listed extension. A built-in function runs on a shard only if it is `IMMUTABLE` or listed. After a
  statement with unknown code the proxy reads the backend's `pg_locks`, and fails the transaction for a row lock on a co-located table.
  `queries` names a routine whose dynamic SQL has a locking clause on a co-located or unknown table.
- **Rejected:** refusing every routine with `EXECUTE`, which would have refused the many that lock nothing.
- **Cost:** one round trip after a statement with unknown code, and two if its transaction has written on the source.
- **Not fixed:** a row lock of dynamic SQL passes in a `COPY`, in a `CALL` or a committing `DO` without `BEGIN`, and in a table of
  which the transaction has already locked a row on the source. A deferred trigger of an unsplit table sees the commits from
  before its statement, and may miss those between that and the `COMMIT`.
- **Tests:** `go test ./internal/server/proxy/source -run ImplicitCalls`, `go test ./test/proxy -run 'RandomSpellings|CodeThatLeaves'`.
