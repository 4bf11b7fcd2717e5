# Import refuses `infinity` and array literals (open)

- **Found by:** a model that tested plain SQL on PostgreSQL.
- **Symptom:** An export with a time of `infinity` or a date BC does not import. Nor does the output of `COPY` for a row
  with an array. Each is reported as a bad row, and nothing wrong is stored.
- **Cause:** Import writes through the row API, which takes only the years 1 to 9999, and an array only as JSON.
- **Fix:** None was attempted. The first needs those times in the row API. The second needs the array's element type,
  which the schema does not give the client.
- **Test:** `TestKnownBugImportRefusesInfinityAndArrayLiterals`.
