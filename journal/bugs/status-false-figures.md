# False figures in `status`

**Found by** a model that used the status page.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Phase `ready` and "no shard is cut over" while neither table of the cut-over shards answered | An unknown write side counted as the total table | The phase `unknown`, and a reason that names the cause | `TestPhaseIsUnknownWhileNeitherTableAnswers` |
| A key had 91% of the writes 30 s after its last one | Samples left only when others replaced them | A sample counts for 10 s | `TestHotKeysIgnoreOldSamples` |

**Cost.** `phase` has one more value.
