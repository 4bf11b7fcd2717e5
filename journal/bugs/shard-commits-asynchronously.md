# A cutover lowered the application's `synchronous_commit`

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** The server's default was `off`, and only the source's database had `on`. `check` and `cutover` passed, and a
  crash then lost 37 of 200 acknowledged plain SQL inserts on a shard.
- **Cause:** The comparison had only the parameters that change a statement's result.
- **Fix:** A cutover is refused if a writer has `off` on a shard and not on the source. The other levels depend on each
  server's standbys, and may differ.
- **Test:** `TestCutoverRefusesAShardThatCommitsAsynchronouslyUnlikeTheSource`.
- **Cost:** None.
