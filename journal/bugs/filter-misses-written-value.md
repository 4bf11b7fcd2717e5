# A filter missed the value that was written to a `char(n)` or `real` column

- **Found by:** two models that tested SQL types and the clients.
- **Symptom:** After a PUT of `"US"` into `char(3)` and of 19.99 into `real`, filters for these values matched no row.
- **Cause:** The columns store `"US "` and 19.989999771118164, and the schema calls them only `string` and `float64`.
- **Fix:** The node that serves a search asks the total table and shard 0 for the columns' types, caches the first answer,
  and pads or rounds the filter's values. This covers both indexes and clients of every release.
- **Test:** `TestFilterFindsTheValueThatAColumnHasRoundedOrPadded`, `TestFilterValuesAreCoercedLikeWrittenOnes`.
- **Cost:** On PostgreSQL, each query is decoded twice, and each search node reads both definitions every 5 s.
- **Defect of the first fix:** A model that reviewed it restarted a search node while PostgreSQL was down, and the filters
  missed again. A node now fetches the types at its start and keeps them in `description.json`. One that has never had
  them refuses such a search: `TestDescriptionSurvivesARestartWhileTheTablesAreDown`.
- **Second defect:** After a change of a column's type, the cached one applied for 30 s, and then for 1 s.
- **Third defect:** For that second, and after a refresh that no table answered, the index could have values of the new type.
  Expiring the types at each new floor of a shard left the case in which PostgreSQL stops right after the repair.
  Refusing a search whose floor is newer than its types does not work: the collection of tombstones raises the floor too,
  so every long outage would stop the searches.
- **Final fix:** Values of a new type reach the index only after a `Join`, so the `Join` carries the types, and the index
  stores them in its state. The ages and the floors are gone, and no search waits for PostgreSQL to refresh a type. The
  node's own copy serves only the columns that were added since. A search on a column that neither describes is refused:
  `TestDescriptionFollowsEachJoinWhileTheTablesAreDown`, `TestColumnThatWasAddedAfterTheJoinNeedsATable`.
- **Wrong guess:** At first this was taken for a gap in the documents, because PostgreSQL's `price = 19.99` is false too.
  But a quoted literal or a parameter has the column's type, and matches.
- **Rejected**, by reasoning: Storing 19.99 and `"US"` would change the cells and hashes of every such row in a running
  split. The types in the schema would change the hash by which nodes compare it.
