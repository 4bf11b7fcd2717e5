# `wait --until caught-up` returned before a restarted sink served

**Found by** one failure of `TestSourceAndControllerFromBeforeTheUpgradeWaitForTheShards` on loaded cores: an export after the
wait got "has restarted, and has not caught up".

**Cause,** inferred by reading. The wait compared checkpoints only. A restarted sink can have every row, and still refuses reads
until it is confirmed.

**Fix.** The wait also applies the check that reads do.

**Test:** `TestWaitUntilCaughtUpOutlastsTheConfirmationOfARestartedSink`. **Cost:** the wait lasts until the confirmation.
