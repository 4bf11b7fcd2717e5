# A restored table issued its ids again

- **Found by:** a model that tested handoffs on PostgreSQL.
- **Symptom:** A shard that was restored from before its cutover got its rows back, and then issued their ids again.
- **Cause:** A repair restores rows, not sequences.
- **Fix:** A table that has lost a handoff, or is created again after one, skips a random part of each sequence's
  remaining values. A small sequence first passes the highest value in the peer's rows. For an encoded or deleted value
  this is a margin, not a proof: at least 2^32 values for a large sequence, a quarter of the rest for a small encoded
  one, and 1/256 otherwise.
- **Rejected:** Saving the values in the peer before each release. A table that loses its takeover has made no release.
- **Test:** `TestServerThatLosesAHandoffIssuesNoSequenceValueTwice`. Its first version passed without the fix,
  because it retried the insert until the duplicates were used up.
- **Cost:** The skipped values, and for a small sequence without an index a scan of the peer.
- **Defect of the first fix:** In 1 of 3 runs under the race detector, a join gave the restored shard the new epoch before
  its confirmation saw the lost one. Such a join now waits: `TestJoinDoesNotHideALostHandoffFromTheConfirmation`.
