# VACUUM FULL was taken for ALTER TABLE

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** The stream halted, if the table had ever got a column with a default.
- **Cause:** A new file and a changed `pg_attribute` row counted as a rewrite of the values. Any rewrite clears
  `atthasmissing`.
- **Fix:** `has_kept_rows` looks for a row that is older than the accepted file, which `ALTER TABLE` cannot leave.
- **Second fix:** That halted if the first 10,000 rows were all newer. `ALTER TABLE` also creates anew the default and
  the constraints of a column whose values it rewrites, so `has_kept_columns` takes an unchanged OID of one as proof.
- **Third fix:** A comparison of the catalog after each command showed that `VACUUM FULL` keeps the TOAST table's OID, and
  `ALTER TABLE` does not. That is proof for any table with a column such as `text`
  (`TestVacuumFullIsNotTakenForARewriteOfATableWithAToastTable`).
- **Left:** In a table without a TOAST table, an added column that has since lost its default, and has no constraint, has no such object. Before PostgreSQL 18
  `NOT NULL` is none. Equal transaction ids in the catalog were rejected as proof: `SET DEFAULT` and `CLUSTER` in one
  transaction would hide an earlier rewrite.
- **Test:** `TestVacuumFullIsNotTakenForARewriteOfAnAddedColumn`, `TestVacuumFullIsNotTakenForARewriteAfterEveryRowWasUpdated`.
  `TestKnownBugVacuumFullIsTakenForARewrite` shows what is left.
- **Cost:** A short scan after such a rewrite.
