# Triggers and policies saw only their own shard

- **Found by:** a model that compared the proxy with an unsplit database, and one that reviewed the code.
- **Symptom:** A trigger's update of another account matched nothing. A policy's subquery missed a blocked account of another
  shard, which then read rows. A trigger's advisory lock excluded no client. `check`, `queries` and `cutover` passed.
- **Cause:** The code of co-located tables was never analyzed.
- **Fix:** [A proof](../table-code-proof.md) that each statement stays within its row's shard key. `check` fails for the rest, and
  `cutover` and migrations refuse it. After `--relax-constraints` the proxy still refuses a write that runs a statement on rows of
  any shard, and reads under such a policy use the total tables.
- **Reproductions:** all three end at the failed `check`, with and without their trigger condition, because the code is the same.
- **Tests:** `go test ./internal/server/proxy/source -run Code`, `go test ./test/proxy -run CodeThatLeaves`.
