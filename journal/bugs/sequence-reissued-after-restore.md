# A restored table issued its ids again

- **Found by:** a model that tested handoffs on PostgreSQL.
- **Symptom:** A shard that was restored from before its cutover got its rows back, and then issued their ids again.
- **Cause:** A repair restores rows, not sequences.
- **Fix:** A table that has lost a handoff, or is created again after one, skips a random part of each sequence's
  remaining values. A small sequence first passes the highest value in the peer's rows. For an encoded or deleted value
  this is a margin, not a proof: at least 2^32 values for a large sequence, a quarter of the rest for a small encoded
  one, and 1/256 otherwise.
- **Second fix:** The margin had to cover everything since the backup, and a second restore of that backup could land below
  the values of the first. Splitters now save each sequence's value in the peer every minute, and the skip starts there.
  Values up to the checkpoint are never issued again, and the margin covers only what came after it.
  `TestRestoredSequencesPassTheirCheckpoints` shows it. It costs two small statements per shard and minute.
- **Gap in the second fix:** A model that reviewed it restored a shard from after its cutover, and the checkpoint was
  ignored. Any lost commits now count: `TestSequencesPassTheirCheckpointsAfterLostCommits`.
- **Third fix:** [Blocks](../sequence-blocks.md) for large sequences, whether or not a peer shows a loss.
- **Left:** A sequence that advances by more than the margin after its last checkpoint, as by `setval` or while no splitter
  runs: `TestKnownBugValuesBeyondTheCheckpointAndMarginAreReissued`.
- **Why no fix is possible:** Cut a write side off from tablesplit and its peer, let it issue any number of values, and restore
  it. What survives is the same for every number, so a value is known to be unused only if the sequence could not issue it.
  That takes a lease in `MAXVALUE`, which splitters renew. The lease ends exactly where the margin does now, and there
  `nextval` and `setval` would fail on a healthy server that is never restored. The source is promised to serve without
  tablesplit, and so are the shards after `finish`. Continuing above the peer's highest row would not cover deleted or lost
  rows, and one explicit id near the end of the range would exhaust the sequence at a failover.
- **Rejected:** Saving the values in the peer before each release. A table that loses its takeover has made no release.
- **Test:** `TestServerThatLosesAHandoffIssuesNoSequenceValueTwice`. Its first version passed without the fix,
  because it retried the insert until the duplicates were used up.
- **Cost:** The skipped values, and for a small sequence without an index a scan of the peer.
- **Defect of the first fix:** In 1 of 3 runs under the race detector, a join gave the restored shard the new epoch before
  its confirmation saw the lost one. Such a join now waits: `TestJoinDoesNotHideALostHandoffFromTheConfirmation`.
