# An empty OpenSearch index was exempt from confirmation

- **Found by:** `TestSchedulesWithRestartsOfVersion2`, seed 5368710380.
- **Symptom:** An index that was restored to its empty state got a delayed `Join`, and showed rows older than those that
  it had shown before.
- **Cause:** `ApplyRestart` ignored a restart of an index without cursors, unless it had `HasNoExemption`.
  [The first fix](recorded-2.7-empty-store-seeds.md) set that field in the built-in store, and the OpenSearch sink never
  set it. `f9125fb` has the same code, but that seed takes another schedule there.
- **Fix:** `ApplyRestart` exempts no index. Only the built-in index still ignores such an entry in the Raft log of an
  earlier release, because its replicas must apply an entry identically. A current restart follows that entry.
- **Tests:** `TestScheduleThatRestoresAnEmptyIndexWithARestartOfVersion2`,
  `TestRestartedPartitionWithoutCursorsIsUnconfirmed`, `TestOnlyVersion2RestartWithoutCursorsIsIgnored`.
