# A migration that renamed a unique index let the shards commit duplicates

- **Found by:** a model that tested the operator's commands.
- **Symptom:** After a cutover, `RENAME CONSTRAINT`, `ALTER INDEX ... RENAME` or `ADD UNIQUE USING INDEX` under load left 11 to
  47 duplicates. `migrate` exited with 1, the shard stayed without the index, and the rollback was refused.
- **Cause:** Objects are matched by name. Step 2 dropped the old name, and only step 4 built the new one.
- **Fix:** Step 2 renames an equal index in place, and attaches its constraint. After a cutover, SQL that drops one unique
  index and creates another is refused on the source.
- **Rejected:** Building the new index in step 2. On a large shard that exceeds the statement's timeout while every stream waits.
- **Tests:** `TestWriteSideKeepsARenamedUniqueIndexThroughoutAMigration`,
  `TestMigrationAfterACutoverReplacesNoUniqueIndexAndRenamesNoSequence`.
- **Cost:** One more catalog query per shard in step 2.
