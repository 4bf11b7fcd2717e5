# `status` offered a rollback after a lost `finish`

**Found by** a model that tested the operator's commands. After the source and the controller were restored to before `finish`, `status` called
a rollback safe, and the shards then aborted it.

[The controller compared itself only with the total table](restore-before-start-stale-copies.md), which has the fix and its cost.
**Test:** `TestLostFinishIsRepeated/source_and_controller`.
