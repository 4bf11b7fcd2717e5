# A filter missed the value that was written to a `char(n)` or `real` column

- **Found by:** two models that tested SQL types and the clients.
- **Symptom:** After a PUT of `"US"` into `char(3)` and of 19.99 into `real`, filters for these values matched no row.
- **Cause:** The columns store `"US "` and 19.989999771118164, and the schema calls them only `string` and `float64`.
- **Fix:** The node that serves a search asks the total table and shard 0 for the columns' types, caches the first answer,
  and pads or rounds the filter's values. This covers both indexes and clients of every release.
- **Test:** `TestFilterFindsTheValueThatAColumnHasRoundedOrPadded`, `TestFilterValuesAreCoercedLikeWrittenOnes`.
- **Cost:** On PostgreSQL, each query is decoded twice. While a node gets filters on strings or floats, it reads both
  definitions every 0.5 s. The first such search after 1 s waits for that, for at most 2 s.
- **Defect of the first fix:** A model that reviewed it restarted a search node while PostgreSQL was down, and the filters
  missed again. A node now fetches the types at its start and keeps them in `description.json`. One that has never had
  them refuses such a search: `TestDescriptionSurvivesARestartWhileTheTablesAreDown`.
- **Second defect:** After a change of a column's type, the cached one applied for 30 s. It now expires after 1 s:
  `TestDescriptionFollowsATypeChangeAfterOneSecond`.
- **Third defect:** For that second, and after a refresh that no table answered, the index could have values of the new type.
  They arrive only in a repair, which raises the shard's floor, so a new floor now expires the types
  (`TestDescriptionFollowsATypeChangeWithTheRepairOfTheIndex`). A node also refreshes them every 5 s without a search.
  A refresh per search would make every search wait for PostgreSQL, also while it is down.
- **Left:** PostgreSQL becomes unreachable within 5 s of the change, after the repair has ended and before any search:
  `TestKnownBugDescriptionKeepsTheOldTypeWhileTheTablesAreDown`. Refusing a search whose floor is newer than its types does
  not work. The collection of tombstones raises the floor too, so every long outage would stop the searches, and afterwards
  the state does not show which of the two it was. An exact fix stores the types in the index, with the repair.
- **Wrong guess:** At first this was taken for a gap in the documents, because PostgreSQL's `price = 19.99` is false too.
  But a quoted literal or a parameter has the column's type, and matches.
- **Rejected**, by reasoning: Storing 19.99 and `"US"` would change the cells and hashes of every such row in a running
  split. The types in the schema would change the hash by which nodes compare it.
