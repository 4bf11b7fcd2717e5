# VACUUM FULL was taken for ALTER TABLE

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** The stream halted, if the table had ever got a column with a default.
- **Cause:** A new file and a changed `pg_attribute` row counted as a rewrite of the values. Any rewrite clears
  `atthasmissing`.
- **Fix:** `has_kept_rows` looks for a row that is older than the accepted file, which `ALTER TABLE` cannot leave. If
  the first 10,000 rows are all newer, the stream still halts.
- **Test:** `TestVacuumFullIsNotTakenForARewriteOfAnAddedColumn`.
- **Cost:** A short scan after such a rewrite.
