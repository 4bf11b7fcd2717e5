# Merges without tombstones, and evidence of lost rows

## The problem

A throttled copy of 40,000 rows to 128 shards passed its verification and was cut over with up to 35 rows missing.
`verify --repair` then deleted some of them from the total table too. No fault was involved. Three things had failed:

1. `mergeBaseFiles` made Pebble compact a run of small files by deleting two made-up keys, one byte shorter and one byte
   longer than a file's bound. A snapshot kept such a tombstone, it became a bound, and the next merge shortened it to a row's key.
2. Nothing looked at a range again once it was verified.
3. A repair trusted the write side's "no such row".

## The merge

| Option | Verdict |
|---|---|
| Delete made-up keys only if they are not valid row keys | Keeps a delete whose safety rests on the key encoding |
| Span the files with a range key deletion | Cannot hide a row, but adds range keys, which nothing else in the store uses. Not built |
| Write the merged file, and swap it in with `IngestAndExcise` | Could be checked before the swap. But an excise removes keys from open snapshots, so every reader would need a file-only snapshot. Not built |
| **Write the first and the last row again** | No tombstone. Bounds only limit an iterator. The two reads hold the table's apply mutex |

## The evidence

A digest of the whole table would need the old row at each write, and the stream applies changes without reading it.
A count of the base layer before each handoff is a scan of the shard, at the moment when a rollback is urgent. Sums of
Pebble's table properties looked free, but are not exact: under a snapshot a compaction can keep a tombstone and drop its row.

So each rewrite that this code starts carries its own evidence, and the write path pays nothing:

- The row store counts the keys of the merged span before and after. The first plan was an equal digest. That raises false
  alarms, because a chunk may arrive within the span, and a crash brings back deletions that were not flushed. Neither lowers
  a count. The count is in a file until it has been checked, so a crash cannot skip the check. It costs two reads of at most 24 MiB per merge.
- The index reads the keys and versions of a new segment back before it masks the rows that they replace.

Pebble's own compactions are covered only by block checksums and by `verify`. In the row store the result of a merge is
readable during the second count. `TestKnownBugCutoverMissesARowThatWasLostAfterTheVerification` shows a loss that has no evidence.

That test deletes a row through Pebble while the nodes are stopped, so every checksum is valid. The old write side keeps
the row, so a rollback and a repair return it (`TestRollbackAndRepairReturnARowThatAShardHasLost`), and `verify --repair`
saves it before it deletes it there.

## Two failed attempts to find any loss before a handoff

Both were built on 14ffe96e, and neither is in the history. They ran on 4 vCPUs of an AMD EPYC VM that other tests
saturated, so CPU times are reliable and durations are not.

### A row count that the writes maintain

Each replica already counts its rows from the outcomes of the writes, without reading an old row. Before a handoff, every
reachable replica of the new write side counted the keys of both layers at one snapshot, and a difference refused the command.
**That finds the test's loss:** `shard/0 stores 16 rows, expected 17`. It adds nothing to the write path.

| Question | Measurement |
|---|---|
| Is the counter exact? | No. A chunk is counted as of its snapshot, and not of the sink's checkpoint. After a verify under load it differed from the stored rows in 96 of 102 counts. So each verify ended with a count, and saved that offset |
| Is the offset then constant? | In 269 of 269 checks under plain load, `faults/random.yaml` and `faults/lost-disks.yaml`. Five more found no saved offset, and passed unchecked |
| | **Not in `faults/random-repair.yaml`.** After `rebuild total` the counter was 15 too high, and the rollback was refused until its step failed. The final comparison found every row, and the run passes without the count. The drift was not traced |
| What does a count cost? | `BenchmarkShards`, three runs, CPU per row: 1.12 to 1.18 µs after the copy, where verify's read takes 1.55 to 2.26, and 1.07 to 1.28 µs after the stream, against 1.84 to 2.34 |
| What does a handoff wait? | With 500,000 rows and 3,000 writes/s, one run each: 1.8, 3.3 and 12.3 s for the cutover, the rollback and the second cutover, against 0.8, 0.3 and 0.4 s |
| Could it skip the files that have not changed? | 60 s after the verify, 0.04% of the shards' base layer was new, but all of their live layer. Its keys span the table, and each needs a lookup in the base layer. Not built |

Wrong guess: that counting keys is much cheaper than verifying rows. A chunk has its values in the same blocks as its keys,
so a count reads and decompresses all of it. Projected to 1.2 billion reference rows, each replica of a shard reads 8 GB
before a cutover. The total table has its values in separate files, and took 0.37 µs per row at best: 7 minutes before a rollback.

So this is a verify at two thirds of the cost, with a new way to refuse a rollback. It does not even close the window,
which then starts at the count's snapshot. Running `verify` directly before the handoff gives the same window, and compares the values too.

### A digest that each compaction must preserve

At the end of each of Pebble's compactions, a goroutine merged the keys of the input files, and summed the hashes of those
whose newest entry is no deletion. The output files must have the same sum. A handoff would wait only for the checks in progress.

| `BenchmarkSteadyState`, two rounds of 3 million writes | Compactions; false alarms | Keys read per write | CPU per write and replica |
|---|---|---|---|
| Sequential keys | 105; 0 | 6.9, 9.1 | 0.94, 1.01 µs |
| Random keys | 231; 0 | 16.6, 14.8 | 1.69, 1.64 µs |

Six replicas would add about 6 µs to a write, or 10 with random keys: 3% of its cost before the cutover, and 2% after it.
The first version took 11 to 35 µs, because Pebble's `DebugHandlesBlobContext` formats each value's handle as text.

It was rejected for what it cannot see. **A wrong tombstone is valid input to a compaction,** and that is how both known
losses arose: the merge's and the test's. It also covers neither flushes, rewrites of blob files, range deletions nor the
index, and no loss was planted in a compaction to try it.

### Not built

Recording Pebble's last sequence number at a clean stop would make the test pass at no cost. It detects only a write by another
program to a stopped node, which is the test's means and not the fault that it stands for.

## Saved rows

The files of saved writes already existed for a restored write side. Now every patch passes through them. The hard case is
the repair after a gap, where an extra row is normally a missed delete. Importing those would bring deleted rows back, and a
problem in `status` after each gap would teach operators to ignore it. They are therefore saved only from a table that has been a
write side, as `possible_put`, and are no problem.

The first plan read the sink's rows with the application's read call. A restarted sink refuses that until its repair has
ended, which would have been a deadlock. Replicas got a read by key that ignores the store's state.

A lost delete whose tombstone is collected shows only as a row that the sink lacks. Finding those before the sink rejoins would
scan the total table once per shard. Instead the sink records the version through which it was complete, and the one
comparison of the repair saves each missing row at or below it.

The first version of that rule needed exact versions, a complete sink, and one that takes amendments. Each was a gap:

| Sink | Fix |
|---|---|
| A combined copy of a built-in table | It takes this one amendment. Making it `Recoverable` would also put it under the supervisor, although it recovers by itself |
| An incomplete sink | The state keeps the ranges that were copied. Outside them, a delete whose tombstone is collected has left no trace anywhere |
| The index of a PostgreSQL table | A scanned row has no version, so every missing row is saved as `possible_delete`. That includes rows inserted between the loss and the `Join`, so it is done only if the floor is among the lost positions |

## Manifests of the first release

A truncated manifest is also what a crash leaves, so [no local check](bugs/recorded-1.17-first-release-is-trusted.md) can refuse
it. The replica is now compared with its peers by verify's own code. The cluster-wide verify would not do, because it needs every sink,
and a shard that is a write side would wait for the index. The cost is that such a shard serves only after one scan.

## A false lead

`serveCompare` has no `ConfirmRead` of its own, but `handleRead` runs one before it. `TestIsolatedReplicaRefusesAComparison` now depends on that.
