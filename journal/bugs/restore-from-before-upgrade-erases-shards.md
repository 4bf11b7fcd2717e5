# A backup from before the upgrade undid the cutover

- **Found by:** a model that tested upgrades, membership and restores.
- **Symptom:** The source and controller nodes were restored from a backup of the first release, and started before the
  shards. Every write since the cutover was repaired away.
- **Cause:** That of [the empty source hosts](empty-source-hosts-erase-shards.md): at version 1 there is no restart
  command, so the total table counted as confirmed.
- **Fix:** A restarted group at version 1 campaigns only after a node of the first release, or a majority of every
  table, has answered. Each answer carries the version of its sender. The guard in that entry covers the outcome as
  well.
- **Test:** `TestSourceAndControllerFromBeforeTheUpgradeWaitForTheShards`.
- **Cost:** At version 1, with no node of the first release running, a restarted majority waits for the other tables.
