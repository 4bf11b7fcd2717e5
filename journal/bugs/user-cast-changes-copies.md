# A user's cast from text changed the copies' values

- **Found by:** a model that derived cases from public bug reports, by reading.
- **Symptom:** With `CREATE CAST (text AS state) WITH FUNCTION` that lowers the case, the shards got `new` for `NEW`, in
  the key too, and kept a deleted row.
- **Cause:** Keys of such types, and all rows of a table that needs the text format, were converted with `::TYPE`.
- **Fix:** They pass through `jsonb_to_record`, which calls the type's input function (`Column.buildInput`). The key's
  index is still used.
- **Failed:** Doing that only for a type with such a cast. A shard gets the cast after its statements are built.
- **Test:** `TestCopiesIgnoreAUsersCastFromText`.
- **Cost:** A subquery for each such value, not measured.
