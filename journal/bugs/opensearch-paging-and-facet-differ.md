# OpenSearch repeated hits, and refused a facet below the limit

- **Found by:** a model that tested the search index.
- **Symptom:** Paging over values that share 33,000 bytes repeated rows. A facet of 5,100 decimals in two scales got
  413.
- **Cause:** Hits were merged by their whole terms, but sorted by the shortened ones. The facet limit counted spellings.
- **Fix:** Hits and cursors carry the shortened term. The limit applies after equal decimals are merged.
- **Test:** `TestPagingOverLongValuesReturnsEachRowOnce`, `TestFacetLimitCountsEqualDecimalsOnce`.
- **Cost:** A decimal facet can fetch up to `search.max_buckets` buckets.
