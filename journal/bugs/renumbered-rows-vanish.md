# Renumbered rows vanished from every sink

Found by a model that tested the core. After `SET id = id + 1` the shard had one of five rows, `status` showed nothing,
and the cutover succeeded. The log has "put 2" before "delete 2", and the reader took that delete for the key's only row.

| Script | Why the key was not unique | Fix | Test |
|---|---|---|---|
| `row-api-trigger-loses-renumbered-rows` | A deferrable key, in a row API transaction, which bypassed `NetChanges` | Its changes are reduced in the same way | `TestTriggerOfARowAPIWriteRenumbersRowsUnderADeferrableKey` |
| `replaced-primary-key-loses-renumbered-rows` | The key was dropped and added again, with the same text | `accepted_key` has each leaf's constraint OID. Another OID starts a repair, and the fence checks it after its drain | `TestRowsThatWereRenumberedWithoutThePrimaryKeyAreRepaired` |
| `deferrable-partition-key-loses-rows` | Only a partition's key was deferrable | `check` and `start` refuse it, and a later one stops the stream. The refusal ends the script's set-up, which its docstring allows | `TestPartitionWithItsOwnDeferrableKeyIsRefused`, `...StopsTheStream` |

A key that was added to `ONLY` the root holds in no partition, and is refused like a partition without one
(`TestPrimaryKeyOfOnlyTheRootIsRefused`).

**Options that I rejected.** The log cannot reveal a missing key: under `FULL` every column is flagged, and an insert and
a delete of a duplicate look like those of a new row. A dependent view would make the server keep the key, but would break
DDL that works today. The reader could reduce the changes of the one deferrable partition, but the shards' partitions take
the root's key, so the same statement would fail after the cutover.

**Cost.** A harmless replacement of a primary key outside a migration costs a repair. Each inspection and each fence
compares the OIDs, and a Relation message with another identity than the default costs one query.

**Open.** A partition without any primary key, under a root without one, can hold duplicates that the sinks merge. Handoffs
are refused meanwhile, and adding the key starts a repair (`TestKnownBugSinksMergeTheDuplicatesOfAPartitionWithoutAKey`).
