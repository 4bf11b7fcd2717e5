# The shards lacked an invalid unique index

- **Found by:** a model that read the code of PostgreSQL's capture.
- **Symptom:** An index that a failed concurrent build has left still rejects duplicates on the source, and the cutover
  passed without it.
- **Cause:** Only valid indexes were compared.
- **Fix:** It refuses the cutover until it is dropped or rebuilt.
- **Test:** `TestInvalidUniqueIndexThatRejectsRowsRefusesTheCutover`.
- **Cost:** A cutover also waits for the end of a concurrent build of a unique index.
