# A new type had the shard's OID for 5 s

- **Found by:** a model that tested the operator's commands.
- **Symptom:** After `migrate` or a second cutover, rows carried the shard's type OID, and parameters got `XX000`.
- **Cause:** A proxy read the shards' types again only after its own DDL, or every 5 s.
- **Fix:** It also does at each step of a command that the controller reports.
- **Left:** Before `migrate` returns, a shard that has been altered can show its own OID until the last one has.
- **Cost:** Three reads of the catalogs for each command.
- **Test:** the case on a type in `TestDDLChangesEveryWriteSideOrNone`.
