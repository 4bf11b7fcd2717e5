# Nodes that started after `retire` created slots again

- **Found by:** a model that tested the end of a split.
- **Symptom:** Each database had a slot that no reader could use, and kept WAL.
- **Cause:** `retire` recorded nothing.
- **Fix:** It sets a flag in each database, which refuses a slot.
- **Test:** `TestRetiredSplitCreatesNoSlot`.
- **Cost:** None.
