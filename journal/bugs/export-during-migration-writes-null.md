# An export that overlapped a migration wrote null for existing values

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** 35,200 of 40,000 rows had `"consignee": null` after that column lost its search modes.
- **Cause:** The export kept its first schema, and the request did not say which columns it showed.
- **Fix:** `Scan.Columns` names them. An index partition or PostgreSQL table that lacks one answers `NotReady`. The
  built-in tables keep the values of dropped columns.
- **Test:** `TestExportOfTheIndexFailsAfterAMigrationRemovesOneOfItsColumns`,
  `TestExportRefusesAColumnThatAMigrationHasDropped`.
- **Cost:** A Go client must connect again to export after such a migration.

Left: the field needs cluster version 3, so a migration in the middle of an upgrade is not covered.
