# The proof accepted code that misses rows of other shards

- **Found by:** a model that tested the [proof for triggers](../table-code-proof.md), and one that then reviewed it.
- **Symptom:** A `BEFORE INSERT` trigger that skips a row without a parent passed `check`. For a parent of another shard it dropped
  the insert, and the client got `INSERT 0 0`.
- **Cause:** The proof trusted the foreign key in `NEW`, which the server checks only if the row is stored with it.
- **Fix:** A key in `NEW` confines nothing where that trigger or a later one may still skip the row or overwrite the key. `check`
  names the trigger, and `cutover` and migrations refuse it. The reproduction therefore ends at its `cutover`, with its control too.
- **Also found by the review, and listed now:**
  - a write of the row with `NEW.id` before an insert;
  - the domain of a variable, a parameter or a result;
  - a subquery in an assigned subscript, or in the count of `FETCH` or `MOVE`;
  - an assignment through a block's label or an `ALIAS`;
  - `CHECK (account_id = get_account())`, which the `NULL` of a missed row passes;
  - a policy's helper that tests `FOUND` after `RETURN QUERY`, or whose rows only repeat a column of the outer query.
- **Cost:** None per statement.
- **Tests:** `go test ./internal/server/proxy/source -run Code`.
