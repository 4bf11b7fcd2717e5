# A filter missed an added column while PostgreSQL was down

**Found by** a model that tested the clients. After a migration had added a `char(n)` or `real` column and PostgreSQL had stopped,
a filter on it matched 0 of 40 rows.

**Cause.** A search node loaded the column types at its start, and afterwards only for a search.

**Fix.** It also loads them after each migration, and repeats that until a table answers. If an outage precedes the load,
a filter on that column is refused.

**Test:** `TestFilterFindsTheValueThatAColumnHasRoundedOrPadded`. **Cost:** one catalog read per migration and search node.
