# The shards lacked a sequence that the application calls itself

- **Found by:** a model that tested change capture on PostgreSQL.
- **Symptom:** `check` and `cutover` passed, and `nextval` of a sequence that is `OWNED BY` a column then failed.
- **Cause:** Only defaults and identities counted as uses of a sequence.
- **Fix:** A column without a default counts as filled by the sequence that it owns. Shard tables that an earlier release
  has created do not get it; that takes `abort` and `start`.
- **Test:** `TestShardsGetAnOwnedSequenceThatNoDefaultCalls`.
- **Cost:** Such a sequence gets a `MAXVALUE` too.
- **Left:** `cutover` is not refused for such shards, nor if the sequence was created after `start`. There was no time for
  an attempt: `TestKnownBugExistingShardsLackAnOwnedSequence`.
