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

That test deletes a row through Pebble while the nodes are stopped, so every checksum is valid. By reasoning, no check closes
this: only a read of the row can tell, a handoff cannot read a shard within its 2 s fence, and a read before the fence is
the verification again, with a shorter window after it. The old write side keeps the row, so a rollback and a repair return
it (`TestRollbackAndRepairReturnARowThatAShardHasLost`), and `verify --repair` saves it before it deletes it there.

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
