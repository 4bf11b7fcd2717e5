# Both sides refused an insert whose shard key a trigger sets

- **Found by:** a model that reviewed the fixes to handoffs.
- **Symptom:** `TS001` everywhere after a partial cutover.
- **Cause:** The unreleased [early check](wrong-side-constraint-error.md) fired before a trigger with a later name.
- **Fix:** Its name now sorts after the usual ones, and it leaves the row to the AFTER trigger if another BEFORE trigger
  still follows.
- **Test:** `TestInsertIsCheckedWithTheShardKeyThatATriggerSets`.
- **Cost:** None.
