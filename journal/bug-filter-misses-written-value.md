# A filter missed the value that was written to a `char(n)` or `real` column

- **Found by:** two models that tested SQL types and the clients.
- **Verdict:** No promise is broken, and no code was changed. The documents did not say which value a filter compares.
- **Symptom:** After a PUT of `"US"` into `char(3)` and of 19.99 into `real`, filters for these values matched no row.
- **Cause:** The columns store `"US "` and 19.989999771118164. A read shows those, and filters for them matched the row in
  one run. In that run PostgreSQL agreed about the number: `price = 19.99` was false, and `price < 19.99` true. It differs
  for a quoted literal, which it first converts to the column's type.
- **Rejected**, by reasoning: With the filter's value converted, `{"gte": 19.99}` would return a hit that shows a lower
  number, although hits are promised to satisfy every filter. Showing 19.99 and `"US"` would change the cells and hashes
  of every such row in a running split, and so their versions and the index.
