# A restored controller compared itself with too little of the cluster

**Found by** a model that tested the operator's commands. This entry also has the cause of
`restore-before-second-start-stops-streams`, `restore-forgets-finish` and `restored-shard-forgets-finish`.

**Symptom.** After a restore of the source and the controller to before `start`, the shards and the index served a deleted row
without end, with a lag of 0.

**Cause.** `FindLostCommand` compared the controller with the total table alone. The two share hosts, so one backup has both.

**Fix.** It takes every store's state (`lifecycle/lost_command.go`).

| Disagreement | Command |
|---|---|
| A split runs, and a store has a later generation | `start`, which discards no row |
| No split runs, and a shard is in a later one | `start`, after the checks of a first start: the shard may be a write side |
| No split runs, and only the index or a combined copy is in one | `abort`, once every table has answered |
| The controller or a table has a `finish` that another lacks | `finish`, once no table would refuse it |

A rollback's precheck also refuses a shard that has finished.

**Rejected.** Repeating `start` on the index's word alone: an OpenSearch index outlives its cluster, and a new cluster would
then start a split on a production source without a command.

**Wrong guess.** Only the coordinator polled at first. The script still
failed: no lease is assigned before `start`. Without a split, every splitter now polls.

**Tests.** `TestStartThatOnlyShardsRememberIsRepeated`, `TestIndexThatOutlivesItsSplitStopsAnswering`,
`TestSecondStartThatOnlySinksRememberIsRepeated` and `TestLostFinishIsRepeated`, in `test/operator`. Each failed without the fix.

**Cost.** One state read of each store and one request to each node every 3 s. Stale copies answer for up to that long after the restore.
