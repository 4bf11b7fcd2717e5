# GetLastKnownSide hashed the caller's spelling of a key

- **Found by:** a model that tested PostgreSQL's handoffs.
- **Symptom:** 40 deletes by upper-case UUID succeeded, and 27 rows remained.
- **Cause:** Another spelling has another hash. That shard was open, and accepts a statement that matches no row.
- **Fix:** For a string whose canonical text depends on the column's type, the router lets the write side normalize it.
- **Test:** `TestLastKnownSideIsTheShardOfAnySpellingOfTheKey`.
- **Cost:** One transaction for each such call. Integers and lower-case UUIDs need none.
