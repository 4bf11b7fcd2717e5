# Import could not pass a row that PostgreSQL rejects

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** The import named no line, lacked earlier rows, advised `--from-line 0`, and stopped with
  `--skip-bad-rows` too.
- **Cause:** Every error of a batch counted as a failure of the store, and rows had no line numbers.
- **Fix:** A rejected batch is bisected. The rejected row is tried again once all earlier rows are saved, because it can
  depend on one, and is then a bad row. The rows of one shard key go to one writer, so parents stay before their
  children.
- **Test:** `TestRowThatTheStoreRejectsIsABadRow`.
- **Cost:** About 20 requests for each rejected row. `--dry-run` still does not reach the constraints, and says so.

Rows that duplicate or reference each other needed [another fix](import-blames-linked-rows.md).
