# At cluster version 1, a node installed format 2

- **Found by:** a model that tested upgrades and restores.
- **Symptom:** The first release could no longer use the source, or remove the schema.
- **Cause:** The installation ignored the cluster version.
- **Fix:** Below version 2 it runs the first release's scripts, and the usual conversion follows.
- **Test:** `TestStoreIsInstalledInTheFormatOfTheClusterVersion`.
- **Cost:** Two frozen scripts in the binary.
- **Rejected:** Refusing the installation would stop the row API during the upgrade.
