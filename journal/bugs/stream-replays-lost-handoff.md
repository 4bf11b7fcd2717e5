# A restored table became the write side again through its stream

- **Found by:** `TestServerThatLosesAHandoffIssuesNoSequenceValueTwice`, once, on a machine with half of its CPU time stolen.
- **Symptom:** The source failed over to a standby from before a rollback. 200 rows that were written after that rollback, and
  that the shard had, were in neither table afterwards. The log showed a lost handoff for the other shard only.
- **Cause**, from that log and the code: `Join` refused an unconfirmed shard, but `Apply` did not. The shard's slot still had
  the fence and the release, so the stream made the source the owner again before the confirmation compared the epochs. The
  shard was then repaired from the source.
- **Fix:** A table applies no handoff record of a shard until that shard is confirmed.
- **Test:** `TestBatchDoesNotHideALostHandoffFromTheConfirmation`.
- **Reproduced** later with real processes, a paused index that kept the handoff in the slot, and a lock that delayed the
  confirmation. Before the fix, one of four failovers lost 23 of 200 rows. With it, ten failovers of the source and six of a
  shards' server lost none, and the streams resumed each time.
