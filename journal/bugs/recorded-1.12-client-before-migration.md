# A Go client from before a migration

- **Found by:** a model that reviewed migrations. **Verdict:** fixed.
- **Symptom:** Its `Put` gave an added column the value that the existing rows got, not the table's present default. It
  also read a dropped column's last value from the built-in store, and NULL from PostgreSQL.
- **Cause:** The client keeps its schema from `Connect`, and no request said which columns that has.
- **Fix:** A put says how many columns the client knows, and PostgreSQL gives the later ones their defaults. That `Put`
  resets a column which it omits is its contract. A read lists its columns, and the store answers which of them are
  dropped, as the index did already. A store refuses an export that lists one.
- **Second fix:** A review found that a client which connected before the upgrade kept cluster version 2, and listed no
  columns. Like one of an earlier release, it read an added column's default, and the index's last value. It now refreshes
  its routes until it knows version 3. For a client that lists no column, or a dropped one, a node sets the dropped
  columns to NULL in the reads, searches and exports of every store. NULL in an added column takes an entry, which a
  client of the first release cannot decode, so the node tells the releases apart by their greetings.
- **Test:** `TestColumnThatTheClientDoesNotKnowGetsItsDefault`, `TestEarlierClientReadsNoDroppedColumn`,
  `TestClientThatDecodesEveryCellReadsNoDroppedDefault`, `TestRepliesToEarlierReleasesHaveNoDroppedValues`,
  `TestRouterFromBeforeAnUpgradeLearnsTheClusterVersion`.
- **Cost:** A few bytes per row that is sent to PostgreSQL, and per read 18 bytes plus one for each column. After a drop,
  each read's request is decoded twice, and so is the reply to such a client. Until the cluster is upgraded, an active client
  asks for the routes every 2 s.
