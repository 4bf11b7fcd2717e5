# A second split issued a deleted row's id

- **Found by:** a model that tested change capture on PostgreSQL.
- **Symptom:** With `serial`, the first insert on a shard got the same id in two splits.
- **Cause:** The second split started above the highest stored value.
- **Fix:** `abort` notes each shard's issued range in the comment of the source's sequence, and `start` begins above it.
- **Rejected:** Halving the limit, which is impossible once the source has used a quarter of it.
- **Test:** `TestSecondSplitIssuesNoValueOfADeletedRow`.
- **Cost:** A line in the comment outlasts the split, as `MAXVALUE` does.
