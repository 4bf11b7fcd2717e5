# Remaining leads on the clients, import and search

Models that tested these parts left leads without a script. Most have an entry of their own. These are the others.

| Lead | Verdict |
|---|---|
| The Python router compares text with bytes under `SQL_ASCII` | Fixed earlier, by reading: it decodes them |
| An abort leaves OpenSearch's ceilings, so searches wait | Fixed earlier, by reading: a new index clears them |
| `1.23457E+15` is taken as a decimal, and exactly 100 lines above a header are refused | Fixed earlier, by reading |
| `RunBatch` can commit before its callbacks run | By design: it takes one round trip. Its comment says so |
| JSON that plain SQL nested over 256 levels deep is exported, but does not import | Fixed up to 9,999 levels, for import and a batch on PostgreSQL (`TestImportRestoresDeeplyNestedJSONOnPostgreSQL`). Beyond that `encoding/json` cannot validate it, and the row is refused: `TestKnownBugExportOfDeeplyNestedJSONDoesNotImport` |
| On PostgreSQL, a `PutBatch` of nearly 16 MiB of tiny rows that omit most columns exceeds the size of a request | Open. It is refused unapplied. Sending it per shard was rejected, because a refusal of one part would then leave the outcome unknown. With the limit raised to 128 MiB, the batch timed out with an unknown outcome, in one run on busy cores. `TestKnownBugBatchWithOmittedColumnsExceedsTheRequestLimit` |

196 generated variants of an export and of `COPY`'s output, with arrays and infinite times, were imported into
PostgreSQL. None was misread, and each refusal named its cause.
