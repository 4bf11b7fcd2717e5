# Damaged storage

## Problem

One flipped bit in `rows/base/MANIFEST` made a replica serve without a quarter of its rows, and `rebuild total` then deleted those rows from the intact copy.
Pebble takes the first invalid manifest record for the end of an interrupted write, opens the earlier state, and deletes the sstables that it no longer knows.
Damage that was noticed stopped the node until an operator emptied its directory. Doing that on two nodes loses acknowledged writes without a warning.

## Detecting a layer that holds less

These options were reasoned about; only the last was built.

| Option | Verdict |
|---|---|
| Compare `baseRowCount` with the base layer | It is an estimate, and counting takes a scan |
| Keep the base layer's sequence number in the live layer | Any manifest edit carries the newest allocated number, so a compaction's edit hides the loss of the ingest after it |
| Ingest a marker key with each chunk | One more sstable and sync per ingest, and the markers overlap in L0 |
| Trust the Raft log to expose an old live layer | The log can be long enough to replay, over a base layer whose superseded rows are already deleted |
| A file with the synced length and checksum of each manifest | Exact, and it is checked before Pebble deletes anything |

The file is replaced at each sync of the live manifest. The base manifest's entry is saved only before that, so an ingest pays no sync.

## Rebuilding

All groups of a node share two Pebble databases and one Raft log, so the node is the unit. Rebuilding one group would save time, but needs each bad block mapped to groups and excised.
A failed Pebble cannot be closed, so the process replaces itself with `exec`. That also works without a supervisor.

The first condition for starting a rebuild was "each group has a leader elsewhere". It deadlocks after a restart of the whole cluster,
where the peers wait to hear from the damaged node. A peer that restarted with its storage therefore counts, and one that restarted in the middle of its own rebuild does not.

An error that hits all replicas alike must not mark them all. Three such cases were found by reading the first version: `EMFILE` in the change log's reader was `Corrupt`,
so was any panic in a search, and so was a wrong key table from the segment builder.

## Repairs

A patch is confirmed by key on two replicas of the owner, and a refill's scan by digests. Demanding equal versions would starve hot rows, so a later version supports a live row.
It never supports a delete. The first copy is not confirmed: that would triple the source's reads, and verify follows it anyway.

## Postings

| Check | ns per row, three runs |
|---|---|
| Build the segment again and compare the bytes | 1,360 to 1,543, and blind to a defect in the builder |
| Walk each term's postings beside the cells | 640 to 786 |

`go test ./internal/search/segment -bench Misindexed -benchtime 20x -count 3`, on 32 cores that other jobs were loading. Each replica pays it once per segment.
Its effect on the time to ready was not measured. A wrong posting changes the row's fingerprint instead of stopping the replica, because a chunk's segment is the same on all three.
The blocks that queries build from a memtable are not checked.

A query cannot verify the checksums of all its segments, and a `stat` per file would cost about a thousand system calls per partition at full size. One inotify read per answer covered writes by other programs.
Silent changes by the disk were left to a scrubber, so searches could be wrong until it came by. [Block checksums](search-scaling.md) have replaced both.

## What the seeded test found

`go test ./test/damage -run Itself -seeds 108` visits 27 kinds of path with 4 operations.

- Pebble 2.1.7 panics with "unknown metadata type: <nil>" on a missing blob file or a damaged footer, on any goroutine. Both are now checked first.
  By its source it does the same for a damaged block during a blob rewrite. Nothing can recover that, so the next start reads the crash report.
- `DB.Get` returns an empty value and no error for a damaged blob; the error comes from closing the result. A test that did not close it
  made `DB.Close` panic, which was first blamed on the failed open.
- The random full-disk runs found a nil dereference in Pebble after a blob file fails to finish. A failed write of a data file now never returns to Pebble.
- By reading: an export of the index sent its pages before it verified their checksums, and the client resumed after them on another replica.
