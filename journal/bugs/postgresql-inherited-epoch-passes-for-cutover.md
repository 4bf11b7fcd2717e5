# A second split's inherited epochs passed for a cutover on PostgreSQL

- **Found by:** a model that tested the operator's tools (second-split-restore-cuts-over, second-split-migrate-never-completes).
- **Symptom:** After a rollback, an `abort` and a new `start`, a restore of the source cut every shard over without a command, and
  erased the source's later writes. `migrate` installed the cutover's rules, and under load never got its locks.
- **Cause:** A split continues the index's epochs, and the code took any epoch above 1 for a handoff.
- **Fix:** Both tables of a shard record the split's first epoch, and only a later one is a handoff. A source from before such a
  split takes the shards' epoch and stays the write side. Its whole log then counts as lost, so the sinks save what it lacks.
- **Rejected:** "The shard has been the owner" needs no order in `start`, but a shard that is restored from before its cutover forgets it.
- **Missed at first:** The test lost a copied row in one of two runs. Two splits begin at unrelated positions, so the sink's cursor
  could be below the restored head. A row that the copy brought also has no version, and is now saved if the copy began at a lost position.
- **Cost:** `start` installs the source before the shards. After a loss, a repair can also save a row that the source has changed since.
- **Tests:** `TestRestoredSourceStaysTheWriteSideOfASecondSplit`, `TestSecondSplitGetsTheCutoverRulesOnlyAtItsCutover`.
- **Found after the fix,** by a model that read it: a backup from the earlier split's cutover still cut the later one over. Such a source now
  becomes the write side too, if it was complete.
- **Search:** Seeded histories of handoffs, `abort`, `start` and restores of independent backups checked that no row was lost unsaved and that only
  a command cut over. Two stopped at a refused cutover, because a restored source had an earlier split's sequence limit. The refusal names the fix.
  In a third, a sequence reached its maximum, because the two sides took each other's checkpoints for their own. A source's confirmation after a
  loss now lowers such a limit: `TestSourceFromAnEarlierSplitTakesTheLaterSequenceLimit`.
