# Two bulk writers of different ids deadlock in the proxy

- **Symptom:** Two transactions each gave over 500 values to an `id`, all different. One got `40P01`.
- **Cause:** A transaction held the table's advisory lock in shared mode beside its values' locks, and asked for it exclusively
  at the 501st value. Two such upgrades wait for each other. Two tables in opposite orders did the same.

| Option | Verdict |
|---|---|
| A lock for every value | One import can fill the source's lock table, which fails other sessions |
| Rows in a table of locks | Exact, but the source part gets a transaction id, by which the router recognizes a hidden write |
| Take and release the shared lock as a session's lock | A cancel request that arrives with the grant leaves it on a pooled connection |
| Take it in a subtransaction that rolls back | Chosen |

- **Fix:** Nobody keeps the shared lock, so there is no upgrade. A bulk writer instead looks in `pg_locks` for its values, and
  waits only for those. Bulk writers take one lock for all tables first. `value_locks.go` has the argument.
- **Cost:** Two `DO` blocks on the source for each statement with an explicit value, in the same round trip. Not measured.
- **What remains:** A bulk writer makes the table's other writers of explicit values wait. If it then needs a row that one of
  them has locked, that is a deadlock, which is detected.
- **Tests:** `go test ./test/proxy -run DifferentSides/bulk`.
