# Bounding Apply by its effect

## The problem

An Apply call of 4 MiB could [expand beyond 4 GiB](bugs/replay-of-wide-row-updates-loses-writes.md). The write buffer can only be
committed between Raft entries, because the stored progress is an entry's index. But one entry of 256 KiB can hold 4,000 patches,
each of another row of up to 16 MiB.

## Options

| Option | Verdict |
|---|---|
| Only widen the offsets | Pebble refuses a batch of 4 GiB, and the memory is unbounded |
| Commit between entries when the buffer is full | Ends the scripts' symptoms. One entry still has no bound, nor have the rows that are loaded ahead |
| Store a position within an entry, and commit between any two commands | Bounds everything, but changes the stored progress. A node could not return to the earlier release after a crash, and every donor of a restore would have to refuse such a state. Not built |
| Limit the compression ratio of a stream's batch, as for imports | Does nothing for the entries that are in the logs already, and would write padded rows uncompressed to three more logs. Not built |
| **Make each command's effect proportional to its decompressed size, and divide the call by that size** | No change of format, and it covers old logs |

## What made the effect proportional

- A patch that is stored as a delta kept its whole row in the buffer only to save a lookup. It now does so only while there is room.
- A patch of a row that the buffer holds whole, or of a wide delta, has to replace those bytes. The buffer drops replaced bytes
  whenever it has doubled.
- The sizes of the rows that a step reads are unknown until they are read. So the working set loads them up to a limit, and each
  command reads a further row by itself.
- A leader closes an entry by its decompressed size. Otherwise one entry could hold a batch of 8 MiB from each of 1,024 shards.

A row that is read in the middle of a step comes from the cache, the buffers or the layers, which after a reset still have the
discarded rows. So a step ends with the entry of a reset. That also removed the reload of base rows after a chunk.

A patch from before the delta format stores its whole row. Its step ends early, but one such entry still has no bound.
Only logs of the first release, and the first second of a new table, have those.

## Result

4 cores of a shared machine, default settings, one run each:

| Load | Before, as the finder reported it | After |
|---|---|---|
| Replay of 4,388 updates of 990 KB rows | About 10 GiB, 99 writes lost | 778 MiB, none lost |
| 16 clients update such rows for 150 s | Both followers exit at 12 GiB | 53,184 updates, at most 591 MiB |
| Catch-up on 4.6 GB of padded rows | A panic at every start | Completes, and `verify` passes |
