# A test's wiped replica was never partial

**Found by** CI, which failed once in `TestForcedRecoveryRefusesAPartialReplica`; a model then saw 3 failures in 600 runs.

**Symptom.** `startStalledRestores` timed out after 30 s. The wiped replica had been restored with `rounds=0`.

**Cause.** The set-up waited for the leader's compaction only. A restore prefers a follower as its donor, and replays that
follower's entries if it still has them. Each replica compacts on its own timer, so the follower could be later. The
product was right.

**Fix.** `compactAllLogs` writes until every replica has compacted. `TestWipedReplicaIsRebuiltFromSnapshot` had the same
set-up, and uses it too. No assertion changed.

**Evidence.** 600 runs of the old test on three cores all passed here, so the race was forced: with the follower's
durable index held at 0 for 4 s, the old set-up timed out and the new one passed.

**Cost.** None.
