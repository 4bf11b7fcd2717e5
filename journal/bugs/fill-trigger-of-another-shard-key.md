# A second split's cutover overwrote a child's own column

- **Found by:** a model that tested the operator's tools (second-split-overwrites-child-column).
- **Symptom:** After an `abort`, a split by another column replaced that column of a child by the parent's value.
- **Cause:** The trigger of `prepare` outlasts a split, and its name and foreign key alone counted as proof that it fills the shard key.
- **Fix:** Its function must also copy the parent's shard key into the child's. Otherwise the foreign key is scanned like any other, which
  refuses the script's cutover. `prepare` refuses to replace the functions of another shard key, and names the SQL that drops them.
- **Cost:** None.
- **Test:** `TestFillTriggerOfAnotherShardKeyIsNoProof`.
