# A migration added a column that a combined copy cannot have

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** On the built-in store, a column named `xmin`, a name of over 63 bytes or a default with U+0000 left the
  migration incomplete for good. A default with nanoseconds made `verify` fail (`migrated-default-corrupts-combined-copy`).
- **Cause:** Names and defaults went to PostgreSQL as they were.
- **Fix:** Such a name is refused. A default is rounded as a streamed value is, and a repair records the exact one.
- **Test:** `TestMigrationOfTheBuiltInStoreFitsItsColumnsToACombinedCopy`.
- **Cost:** That repair.
