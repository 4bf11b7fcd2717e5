# Shards that were restored while the source was down overwrote it

- **Found by:** a model that tested [an earlier fix](restored-controller-and-shards-overwrite-source.md).
- **Symptom:** After an abort, the controller and the shards were restored to the cutover while the source was down. When
  it returned, it was repaired from the shards, and kept 0 of 20 later updates.
- **Cause:** The restored controller confirmed the shards, as it must after a plain restart. The source then took an open
  shard for proof that it was the restored table itself.
- **Fix:** A shard records that only the controller has confirmed it. The source compares itself with such a shard before
  it joins its log, and every 2 s. A shard of another split closes again, and is then treated as if the source had been
  up: it is dropped, or waits for the operator's choice. The controller does not confirm a shard that waits for it.
- **Tests:** `TestShardsRestoredBesideAStoppedSourceDoNotOverwriteIt`, `TestSourceOfASecondSplitDoesNotJoinARestoredShard`,
  `TestRestoredShardsStayClosedUntilTheOperatorConfirmsThem`.
- **Cost:** One query per shard every 2 s, and one per join.
- **Second fix:** The shards still served until the source answered. But the index has seen the rollback that precedes such an
  abort, so the witness now also asks it, and confirms no shard whose epoch is below the index's. That adds up to 1 s to a
  confirmation without the source. `TestIndexKeepsAShardClosedThatWasRestoredWithTheController` shows it.
- **Limit:** If the index is down or restored too, no reachable store knows of the abort. The shards' writes of that time
  stay in them until the operator chooses.
