# A Go client from before a migration

- **Found by:** a model that reviewed migrations. **Verdict:** fixed for PostgreSQL's defaults; open for a dropped
  column, with no attempt: `TestKnownBugEarlierClientReadsADroppedColumn`.
- **Symptom:** Its `Put` gave an added column the value that the existing rows got, not the table's present default. It
  can also read a dropped column's last value.
- **Cause:** The client keeps its schema from `Connect`, and so did not list the new column as omitted.
- **Fix:** A put now says how many columns the client knows, and PostgreSQL gives the later ones their defaults. That
  `Put` resets a column which it omits is its contract. A program that is unaware of a migration keeps reading the
  columns that it knows; that was left as it is.
- **Test:** `TestColumnThatTheClientDoesNotKnowGetsItsDefault`.
- **Cost:** A few bytes per row that is sent to PostgreSQL.
