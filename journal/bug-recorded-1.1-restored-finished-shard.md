# A restored built-in shard of a finished split was a second write side

- **Found by:** a model, in [the second review](second-review.md).
- **Symptom:** The shard served old rows and took writes, although the total table had taken it back in a recovery.
- **Cause:** A finished shard must serve without the source, so its restart command skipped the comparison.
- **Fix:** It becomes unconfirmed like any table, and is compared if the total table answers within 1 s. Otherwise it
  serves as *uncompared*, unless the controller has recorded a later epoch for it, which the total table's leader does
  after `finish`. An uncompared shard takes nothing from the total table, and is compared once that answers.
- **Verdict:** Fixed while the total table or the controller is reachable. With both down, a restored shard cannot be
  told from a restarted one, which has to serve. Its writes are then lost at the comparison.
- **Test:** `TestRestoredFinishedShardIsNoSecondWriteSide`.
- **Cost:** Cluster version 3. With the source down, a finished shard whose majority has restarted serves 1 s later (2 s without the controller), and
  its writes pause for a few commits when the source returns.
