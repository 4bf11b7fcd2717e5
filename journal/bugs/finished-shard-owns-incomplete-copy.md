# A restored shard of a finished split replayed old handoffs

- **Found by:** a model that tested recovery.
- **Symptom:** The shard was the write side with an incomplete copy, which no command could fill.
- **Cause:** It was confirmed without a comparison, and then took an old skip, fence and release from the total table's
  log.
- **Fix and cost:** [A finished shard is compared too](recorded-1.1-restored-finished-shard.md), and takes nothing
  from that log before.
- **Test:** `TestRestoredFinishedShardReplaysNoHandoff`.
