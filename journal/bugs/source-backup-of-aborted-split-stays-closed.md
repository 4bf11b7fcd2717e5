# A source restored to the cutover of an aborted split stayed closed

- **Found by:** a model that tested the operator's tools.
- **Symptom:** Every write got `TS001`, and no command reopened it.
- **Cause:** The shards that `start` created counted as confirmed.
- **Fix:** As in [restored-empty-shard-has-no-write-side](restored-empty-shard-has-no-write-side.md): after `start`,
  the source takes the shards back.
- **Test:** `TestTotalTableTakesOverFromAnEmptyShard`.
- **Cost:** None.
