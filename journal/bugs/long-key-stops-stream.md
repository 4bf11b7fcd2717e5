# A long key stopped the stream, even after its row was deleted

- **Found by:** a model that replayed public bug reports of similar tools.
- **Symptom:** A key of 2,688 incompressible bytes fitted the table's index, and failed in `row_version` with 54000.
- **Cause:** The encoded key is longer than the table's index entry, and is the key of a B-tree. The key directory had
  the same limit.
- **Fix:** A trigger stores an entry that does not fit in an inheritance child with a hash index, which is created for
  the first one. No query changes, in any release.
- **Rejected:** A prefix and a hash as the stored key, without a trial. Scans and garbage collection need the whole key,
  and running splits have long keys that compress.
- **Test:** `TestKeyThatFitsOnlyTheTablesOwnIndexIsReplicated`.
- **Cost:** None before the first such key. Each range scan then reads the whole child.
