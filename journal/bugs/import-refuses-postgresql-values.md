# Import refused `infinity` and array literals

- **Found by:** a model that tested plain SQL on PostgreSQL.
- **Symptom:** An export with a time of `infinity` or a date BC did not import. Nor did the output of `COPY` for a row
  with an array. Each was reported as a bad row.
- **Cause:** Import writes through the row API, which took only the years 1 to 9999. The schema gives an array the type
  `json`, so import parsed its literal as JSON.
- **Fix:** A batch for a PostgreSQL table may have any time in that server's range, and import reads the spellings of
  `export` and of `COPY`. At the first field that can be an array literal, import asks a table which columns are arrays
  (`row.describe_table`), and passes the literal on for the server to parse.
- **Wrong guess:** That the client needs the element type. It needs only to tell an array from `json`, where `{}` is an
  object and `{a}` an error.
- **Test:** `TestImportRestoresExtendedTimesAndArrayLiterals`.
- **Cost:** One request. Literals need cluster version 3. A single write still takes only the years 1 to 9999.
- **Regression:** A model that reviewed the fix found that the server read `{03/04/2024}` month first despite
  `--date-order`, and ignored `--time-zone`. Such an array is now refused, also as JSON
  (`TestArrayOfTimesWithTwoReadingsIsRefused`). That check was [incomplete](import-misreads-nested-times.md).
