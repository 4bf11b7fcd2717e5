# Model tests of the storage engines' rewrites

## Problem

The merge of small base files deleted copied rows at f9125fb. It starts at 2,048 files, and went wrong only in a second
merge after one under an open snapshot. One test lowered that threshold, but opened no snapshot. The randomized test of
the row store (`TestReplayIsDeterministic`) has 40 keys and a few large chunks, so it never merged. Nothing listed the
thresholds, so nothing showed which of them no test crosses.

## Design

Each model test applies seeded operations to the real engine and to a Go map, and compares them after every step.

- **Readers stay open across the rewrites**: Pebble snapshots with a suspended scan, views of the index, readers of the log.
- **A seed runs until its rewrites have happened**, judged by their effect (fewer files, fewer keys, a dropped part), and
  fails at a step limit. With a fixed step count, a seed could stop covering a rewrite unnoticed, or fail by chance.
- **Keys** are prefixes and successors of each other, of the bytes 0x00, 0x01, 0xfe and 0xff, or dense integers around
  0, 256, 2^32 and the wrap-around. Chunks have one to five keys, so most keys are a file's bound or its neighbor.
- **Most keys are rarely written**, because a row in the live layer hides the loss of its base row.
- **Thresholds are lowered** through unexported options. The index's `threshold_test.go` crosses the rest at their real values.

A seed fixes the operations, but not Pebble's compactions or the index's goroutines, so a failure may need several runs.

```sh
go test ./internal/backend/rowstore -run 'OfTheModel' -seeds 200
go test ./internal/backend/rowstore/changelog -run 'OfTheModel' -seeds 200
go test ./internal/backend/search -run 'BruteForce' -seeds 200
```

## Row store

"Model" is `TestRewritesKeepTheRowsOfTheModel`.

| Rewrite or threshold | Value | Crossed by |
|---|---|---|
| Merge of base files, and a power loss during it | 2,048 files, runs of 4 or more | Model (4 files), `TestRepeatedMergesUnderASnapshotKeepEveryRow` |
| Input and rate of a merge | 24 MiB; 256 KiB/s to 32 MiB/s | None |
| Ingest of chunks that overlap, arrive late or are replayed | | Model, `TestReplayIsDeterministic` |
| Commit of a write buffer; flush; compaction of either layer | 32 KiB to 2 MiB; 5% of memory; 16 files | Model, `TestReadsNeverGoBackward` |
| Values in blob files; their rewrite | 256 bytes; 40% garbage | Model; `TestRowsSurviveTheRewriteOfValueFiles` |
| Rewrite for the blob reference depth | 300 files | None |
| Deltas, and their composition in compactions | 192 bytes, 4 times the patch | Model, `delta_test.go` |
| Tombstone collection | The floor | Model, `TestCollectionSparesReinsertedRows` |
| Its steps and rounds | 1,024 and 131,072 keys | Model (rounds of 16), `TestCollectionAndSweepContinueOverSeveralRounds` |
| No collection during a copy | 64 chunks, 30 s | `TestBaseRowsAreDeletedOnlyOnceTheCopyHasStopped` |
| Sweep of superseded base rows; its rounds | As many writes as base rows; 20,000 keys | Model (24 keys), `TestCollectionAndSweepContinueOverSeveralRounds` |
| Deletion of an old generation | A reset | Model, `TestGarbageIsDeletedFromBothLayers` |
| Receipts: overflow, rotation, rewrite of the journal | 262,144 sessions; 8 times the map | `TestRetriesReturnTheReceiptsOfTheModel` (32 to 2,048 sessions) |
| Receipts: a second journal slot in one rewrite, a second page of a scan | 32 KiB; 8,192 | `TestRetriesReturnTheReceiptsOfTheModel`; `TestReceiptsLastOneWholeGeneration` |
| Snapshot and restore | | Model, `TestReplayIsDeterministic` |
| Sections of a snapshot; staged files | 1 MiB; 64 MiB | `TestRestoreOfSeveralStagedFilesKeepsEveryRow` |
| Incremental restore by ranges | 40 MiB | `rebuild_test.go`, `TestReplayIsDeterministic` |
| Pages of an export | 1 MiB | `TestExportAndSnapshotIgnoreLaterWrites` |
| Batches of a scan; replacement of its cursor | 16,384 rows; 400 ms | `TestCompareHashesValuesFromManyBlobFiles`; `TestSlowScanReleasesFlushedMemtablesAndKeepsItsSnapshot` |
| Row cache: eviction, rows too large for it | 56% of memory | Model (the smallest cache), `TestGetReturnsTheLatestValueOrNothing`, `TestUncachedRowIsReadFromTheWriteBuffer` |
| Resizing of the hint table | 1,024 checks | `TestHintCheckerFollowsTheBacklogAndAcceptsNoStaleHint` |
| Compression of commands | 2 KiB | `compress_test.go` |
| Change log: blocks, segments, eviction from memory, deletion by size and age | 128 KiB; an eighth of the limit | `TestOpenReadersReturnTheRecordsOfTheModel` |
| Change log: the shards' shared budget; the compressor's limit | 2 GiB; 8 MiB | `budget_test.go`; `TestRecordAboveTheCompressorsLimit` |
| Change log: a backlog of unwritten blocks | 256 | None |

## Index

"Model" is `TestResultsEqualBruteForceScan` and, with open views and binary keys, `TestOpenViewsEqualBruteForceScanAfterRewrites`.

| Rewrite or threshold | Value | Crossed by |
|---|---|---|
| Flush of a memtable | 16,384 to 61,440 rows, or 8 MiB and up | Model (16 rows); `TestMergeOfFullSegmentsKeepsEveryRow` at 61,440 rows and by bytes |
| Blocks that queries build in a memtable | Up to 1,024 rows | Model, `TestOldViewIgnoresBlocksOfALaterOne` |
| Merge of a size tier | 8 runs | Model (3 runs) |
| End of a merge's segment | 65,536 rows or 16 MiB | Model (100 rows), `TestMergeOfFullSegmentsKeepsEveryRow` |
| Join of small chunks; in a long run | 64 parts; 3 above 1,024 parts | `TestOnlyTinyChunksAreRewritten`, Model; `TestLongRunOfChunksIsJoinedAndKeepsEveryRow` |
| Rewrite of a mostly masked segment | Two thirds | Model, which does not count it apart from merges |
| Tombstone collection | The floor | Model |
| Manifest, deletion of files, power loss | 10 s | Model, `TestObsoleteFilesAreDeleted` |
| Snapshot; incremental restore | | Model; `TestRestoreFollowsAChangingDonorAndResumesAfterPowerLosses` |
| Eviction of blocks and of open files | 35% of memory | Model (half of the seeds), `block_test.go` |
| Bitset words, zones, the largest segment | 64, 256 and 65,536 rows | `TestRowsRoundTripAtEverySize` |
| Dictionary: growth and samples | 1,024 slots; 256 terms | `TestDictionaryIsSorted`, `TestMergeOfFullSegmentsKeepsEveryRow` |
| Postings as bitmaps or lists; filters row by row | By density | `TestResultsEqualBruteForceScan`, `TestSelectiveQueriesEqualBruteForceScan` |

The rows that name only older tests rest on reading those tests.

## Whether the tests can fail

With the `consolidate.go` of f9125fb, 10 of the first 12 seeds failed, including all 4 that CI runs.
Each of these planted faults fails a new test at the default seeds:

| Where | Fault |
|---|---|
| Merge of base files | A boundary row is written again with a byte less |
| Tombstone collection | The base row is kept; a row that replaced the tombstone is deleted |
| Sweep | It reads keys that are not durable; a round skips a key |
| Snapshots | A scan reads the current base layer; a section skips a key |
| Deltas | A compaction composes them in the wrong order |
| Receipts | A rotation drops the previous filter; a rewrite of the journal drops a full slot |
| Change log | A page passes its segment's end; expiry deletes a held segment |
| Index | A mask is changed under a view; a memtable's range test trusts an equal prefix; a full segment's last row stays current in its source |

## Results

With the new merge, no test found a wrong row: 80 seeds of the row store's model (and 150 before it cut the power during
merges), 80 of the receipts, 150 of the change log and 100 of the index.

Two local clusters copied 30,000 rows to 128 shards at 200 rows/s under writes. Shard nodes were killed 6 and 7 times above
2,048 files, and one lost its disk in each run. After a cutover, `verify --repair` and a rollback, the total table and the
shards had exactly the client's rows. But kills multiplied the files in `rows/base`: a node with about 6,000 had about
17,000 within a minute of its restart, and the peak was 19,177. The replay, which ingests chunks again, is a guess at the cause.

## What failed

- **Six merges per seed were too few.** They found the merge's bug in 5 of 12 seeds. A seed now needs 24.
- **Equal final contents hid a wrong order of deletions.** A sweep that read keys before they were durable passed, because
  the replay wrote those keys again. The model now also checks the rows at the durable index, before the replay.
- **A damaged journal of receipts passed** while restarts were random: a later rewrite could replace it before anything read it.
  The model now restarts after each rewrite.
- **Real thresholds were too slow for the row store.** A collection of 132,000 tombstones took 7 s, but 196 s under the race
  detector (on a busy machine). Reading every key after every step made a seed take 100 s there. Three limits became options,
  and a step reads four keys.
