# A row that a trigger moved to a deleted key was missing from the next copy

Found by a model that tested the core (`refilled-key-is-missing-from-rebuild`). `verify` passed, and the shard lacked the row.

**Cause.** The key directory lists a row API write's key by its version entry. That of a delete is a tombstone, which is
collected although a trigger has given the key another row.

**Fix.** The reader records the key if a requested delete ends as a put. That costs one insert in this case alone.

**Test.** `TestScanFindsARowThatATriggerMovedToADeletedKey`.
