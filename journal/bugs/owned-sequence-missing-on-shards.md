# The shards lacked a sequence that the application calls itself

- **Found by:** a model that tested change capture on PostgreSQL.
- **Symptom:** `check` and `cutover` passed, and `nextval` of a sequence that is `OWNED BY` a column then failed.
- **Cause:** Only defaults and identities counted as uses of a sequence.
- **Fix:** A column without a default counts as filled by the sequence that it owns.
- **Second fix:** Only a new shard table got the sequence, so those of an earlier release, and those older than the sequence,
  still lacked it. `cutover` is now refused for them, and a repeated `start` or a `migrate` first limits the source's
  sequence and then creates the shards'. A trial of this showed that `cutover` also passed after
  `ALTER SEQUENCE ... NO MAXVALUE` on the source, which could then issue the shards' values. That is refused too.
- **Test:** `TestShardsGetAnOwnedSequenceThatNoDefaultCalls`, `TestExistingShardsGetAnOwnedSequenceBeforeTheCutover`,
  `TestCutoverIsRefusedWhileASequenceOfTheSourceLacksItsLimit`.
- **Cost:** Such a sequence gets a `MAXVALUE` too. One or two catalog queries per sequence and shard before a cutover.
