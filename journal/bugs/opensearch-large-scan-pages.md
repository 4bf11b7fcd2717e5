# OpenSearch scans of large rows timed out

- **Found by:** a model that tested the search index, as a lead.
- **Symptom:** Verifying 12,710 rows with values of up to 33,000 bytes stayed at 14%, twice. No script repeats it.
- **Cause:** Inferred: a page had 2,000 documents whatever their size, and a request has 10 s.
- **Fix:** A scan starts with 50 documents, and sizes each page from the one before.
- **Test:** `TestScanOfLargeRowsUsesShortPages`, which checks the page size and not the timeout.
- **Cost:** One more page for each scan of over 50 rows.

**Missed at first:** a model that tested the fix put 2,000 rows of 200 kB after 60 small ones. The second page had all of
them, and OpenSearch, with a heap of 1 GB, ran out of memory. A search cannot be limited by bytes. So a document over
8 KiB now has its size in a field, and a scan first reads those sizes to find the page's last key (`opensearch/page.go`,
`TestLargeRowsAfterSmallOnesGetShortPages`). That costs one more request for each page. Documents of earlier releases
lack the field until they are written again, or until `rebuild search`.
