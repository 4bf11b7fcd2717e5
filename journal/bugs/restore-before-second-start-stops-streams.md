# The streams stayed stopped after a restore to an earlier split

**Found by** a model that tested the operator's commands. After the source and the controller were restored to before an `abort` and a second
`start`, the sinks rejected every reader, the index showed a deleted row, and `rollback` was refused.

[The controller compared itself only with the total table](restore-before-start-stale-copies.md), which has the fix and its cost.
**Test:** `TestSecondStartThatOnlySinksRememberIsRepeated`.
