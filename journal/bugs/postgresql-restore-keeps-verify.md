# A restore of a PostgreSQL server did not void the last verify

**Found by** a model that tested upgrades and restores.

**Symptom.** The shards' server lost a cutover and was repaired. `cutover` then succeeded on the verify from before the restore.

**Cause.** Only a `change.Recoverable` store can mark a shard with `VoidsVerify`, and a PostgreSQL table is not one.

**Fix.** The coordinator voids the verify before it repairs a verified range of such a table. Every loss ends in that repair, and the table
cannot take a shard before it.

**Rejected.** Voiding it in the confirmation of ownership: writes would then wait for the controller.

**Test.** `TestRestoredPostgreSQLServerVoidsTheVerify`. Without the fix, its cutover succeeded.

**Cost.** A repair after a lost replication slot voids the verify too.
