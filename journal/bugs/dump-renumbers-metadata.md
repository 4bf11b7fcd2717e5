# A restored dump misread the metadata's OIDs and column numbers

- **Found by:** models that tested the operator's tools (dump-restore-corrupts-added-column, dump-restore-reruns-migration,
  enum-shard-key-blocks-restored-dump).
- **Symptom:** The next added column got another column's default, the last migration's SQL ran twice, and `resume_stream()` reported a rename of an enum value.
- **Cause:** The metadata had column numbers and OIDs, and `resume_stream()` could not tell a dump from an alteration.
- **Fix:** Each accepted definition records its catalog's identity and its columns' names. In another catalog, `resume_stream()` moves the recorded
  defaults by name, compares enums by label, and takes the last script as in effect unless the table is exactly as before it.
- **Rejected:** Names in place of numbers in the script's properties. Role OIDs change too, and so can the text of an expression that is parsed again.
- **Cost:** A script that was partly reverted before the dump does not run again until its text changes.
- **Tests:** `TestMigrationRecordsSurviveADump`, `TestEnumShardKeyIsComparedByItsLabelsAfterADump`.
- **Found after the fix,** by a model that read it: the previous release's dump, restored in place, keeps the new tables and lacks their
  migrations' records, so those failed for good. They now drop their tables first: `TestMigrationsRunAgainAfterAnEarlierDumpIsRestoredInPlace`.
