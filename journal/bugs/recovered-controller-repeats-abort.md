# A restored controller ran an old `abort` on the next split

**Found by** a model that tested the operator's tools.

**Symptom.** The controller went back to a state with an unfinished `abort`, after a later `start` and `cutover`. The index was emptied, every
stream stopped, and both `start` and `rollback` were refused for good.

**Cause.** A step that a store rejects as superseded is renewed with a higher generation. That is right for a new command on a restored
controller, but it also renewed a command from the backup, and so defeated the generation.

**Fix.** A command that began before the controller's last revision jump fails instead, if a store has seen a generation that the controller
never issued. The lost `start` is then repeated. The coordinator decides this, so the replicated state machine did not change.

**Test.** `TestRestoredAbortLeavesTheNextSplitRunning`, which failed without the fix.

**Cost.** A command that is issued between a restore and the jump that follows it may have to be run again.
