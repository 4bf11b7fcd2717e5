# DROP EXPRESSION never reached the shards

- **Found by:** a model that replayed public bug reports of similar tools.
- **Symptom:** The source committed it, and `migrate` stayed incomplete.
- **Cause:** `AlterColumns` skipped a column whose name the shard had.
- **Fix:** It drops the expression too. A plain column that replaces a generated one of the same name looks the same to
  a shard, and is refused.
- **Test:** `TestMigrationDropsAnExpressionOnEveryTable`, `TestMigrationIsRefusedIfTheCopiesWouldDiffer`.
- **Cost:** A repair, as with the user's own tool.
