# A fence's error reaches the proxy's client as `TS005`

- **Found by:** The [final check](../final-check-postgresql.md), once in each of its last two runs.
- **Symptom:** A statement that the proxy should hold fails with `TS005`, which advises against a retry. Nothing is applied.
- **Cause:** The proxy holds a statement only if it expects the fence's error. `translateError` changes any other `TS001`, `TS002`
  or `TS004` to `TS005`. It does not expect these:

| Statement | Why it meets the fence | Reproduced |
|---|---|---|
| An insert whose shard key is generated, on the source during a partial cutover | `draw_shard_key` keeps a value of any shard that the source owns, but the side check has covered only one | Without faults, in 9 of 12,909 inserts across ten handoffs, and in none of 4,315 with a given key. A lighter load had none |
| An insert into a reference table after a restart of the source | `guard_reference_insert` raises `TS002` until the source is compared with the shards | Twice in two attempts. A direct connection got `TS002` |

- **Fix** of the first: such an insert expects the fence. Across 80 handoffs, 28 of 49,155 inserts failed before, and none of
  51,587 after. `TestInsertOfAGeneratedKeyExpectsAFenceOnlyOnTheSource` tests only the decision, and no tester has checked the fix.
- **Open:** the second, without a test. Expecting the fence there would also hold a write whose cascade is refused for good.
