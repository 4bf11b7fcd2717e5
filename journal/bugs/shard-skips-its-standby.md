# A cutover accepted a shard that does not wait for its synchronous standby

- **Found by:** a model that reviewed [the fix for `synchronous_commit = off`](shard-commits-asynchronously.md).
- **Symptom:** The source had `on`, and a shard had `local` and a synchronous standby. `cutover` passed, so a failover of
  that shard could lose acknowledged writes, which the runbook says that a synchronous standby prevents.
- **Cause:** Only `off` counted as less durable than the source's level.
- **Fix:** So does `local`, if the shard's server has `synchronous_standby_names` and the source has a higher level.
  `remote_write` passes, because the standby has the commit unless its operating system fails too.
- **Tests:** `TestCutoverRefusesAShardThatDoesNotWaitForItsStandbyUnlikeTheSource`,
  `TestCutoverAcceptsLocalCommitsOnAShardWithoutAStandby`.
- **Cost:** One query per shard before a cutover.
