# A restored built-in shard of a finished split was a second write side

- **Found by:** a model, in [the second review](../second-review.md).
- **Symptom:** The shard served old rows and took writes, although the total table had taken it back in a recovery.
- **Cause:** A finished shard must serve without the source, so its restart command skipped the comparison.
- **Fix:** It becomes unconfirmed like any table, and is compared if the total table answers within 1 s. Otherwise it
  serves as *uncompared*, unless the controller has recorded a later epoch for it, which the total table's leader does
  after `finish`. An uncompared shard takes nothing from the total table, and is compared once that answers.
- **Second fix:** With the controller down too, the shard still served. It now also asks the built-in index and every
  running node for the epoch. If it has served all the same, the comparison [discards neither side's
  writes](recorded-1.18-restored-write-side.md) until the operator accepts the loss.
- **Missed at first:** A model that reviewed the fix restored the shards and started all nodes together. In 2 of 6 runs the
  total table needed over 1 s to start, so a shard now waits 10 s while that table's nodes run. A shard could also serve
  after a comparison had failed between the total table's takeover and its own last step. The first step now records the
  planned epoch (`TestShardDoesNotServeAfterAnInterruptedTakeover`).
- **Open:** A restored shard serves old rows while the total table is down, if its backup is from the current epoch or
  nothing that knows a later one answers. Waiting is no fix: a finished shard must restart with no other node running
  (`TestFinishedShardsRestartWithoutTheSource`), and must be restorable after the source is gone for good.
- **Tests:** `TestRestoredFinishedShardIsNoSecondWriteSide`, `TestRestoredFinishedShardAsksOtherNodesWithoutTheController`.
- **Cost:** Cluster version 3. With the source down, a finished shard whose majority has restarted serves 1 s later (2 s if another node is down too), and
  its writes pause for a few commits when the source returns.
