# A Go client from before a migration

- **Found by:** a model that reviewed migrations. **Verdict:** fixed for clients that connect after the upgrade.
- **Symptom:** Its `Put` gave an added column the value that the existing rows got, not the table's present default. It
  also read a dropped column's last value from the built-in store, and NULL from PostgreSQL.
- **Cause:** The client keeps its schema from `Connect`, and no request said which columns that has.
- **Fix:** A put says how many columns the client knows, and PostgreSQL gives the later ones their defaults. That `Put`
  resets a column which it omits is its contract. A read lists its columns, and the store answers which of them are
  dropped, as the index did already. The built-in store also clears their cells, for clients of earlier releases, and
  refuses an export that lists one. An export by a client of an earlier release lists none, and gets the stored cells.
- **Left:** A review found that a client which connected before the upgrade keeps cluster version 2, and lists no columns.
  Like one of an earlier release, it reads an added column's default, and the index's last value. There was no time for
  an attempt: `TestKnownBugClientThatDecodesEveryCellReadsADroppedDefault`.
- **Test:** `TestColumnThatTheClientDoesNotKnowGetsItsDefault`, `TestEarlierClientReadsNoDroppedColumn`.
- **Cost:** A few bytes per row that is sent to PostgreSQL, and per read 18 bytes plus one for each column. After a drop,
  a read from the built-in store copies the row once more.
