# Import misread dates within arrays, ranges and composites

- **Found by:** a model that tested import on PostgreSQL.
- **Symptom:** With `--date-order dmy`, `{030424}` and `{<TAB>03/04/2024}` were stored as 4 March. So was such a date in a
  range or a composite. The error for a `timestamp[]` advised an offset, which that column then refused.
- **Cause:** The server parses these values. Import searched an array's whole text for some spellings that it knew to be
  wrong, and looked at no other type.
- **Fix:** The table's description has the path of every date and timestamp within a column. Import splits the literal
  with the row API's code, and accepts a time only if its own parser reads it, and reads it as the server does
  (`transfer/spelling_parsed_scalar.go`). The error advises UTC, which both timestamp types take. Import fetches the
  description first, and fails without one, where it used to continue unchecked.
- **Rejected:** Rewriting the literal, which needs a second implementation of three quoting rules.
- **Test:** `TestImportReadsNestedTimesAndMoneyExactlyOrRefusesThem`.
- **Cost:** One request for each import, also for a dry run. A spelling that only the server knows, such as `today` or
  `Europe/Berlin`, is refused within these types, as it is in a column of its own.
