# A partition's trigger changed a key unnoticed

- **Found by:** a model that tested the clients.
- **Symptom:** PUT got 201, and GET 404.
- **Cause:** The check for a changed key ran only if the root table had a trigger.
- **Fix:** It considers every partition.
- **Test:** `TestKeyThatAPartitionsTriggerChangesIsRefused`.
- **Cost:** A walk of the partitions per group.
