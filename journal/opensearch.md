# OpenSearch without transactions

## Problem
A sink commits rows and its `change.State` together. OpenSearch has only single-document compare-and-set.

## Options
| Option | Outcome |
|---|---|
| Keep the state in a Raft group of the search nodes, whose leader writes OpenSearch | Rejected: two durable systems can be restored to different times, and a deposed leader's writes still need a fence |
| Keep the state in an OpenSearch document, written after the rows | Chosen: the state cannot outlive the rows, and no node has a special role |

The price is three durable round trips per batch: announce, rows, commit.

## What the simple version got wrong
External versions and tombstones order the writes of one key. They were not enough in four cases.

- A writer pauses with a put in hand. The key's delete falls into a gap, the repair sees the key on neither side, and the
  writer wakes. No tombstone exists. The same happens after a tombstone is collected. Writes therefore name an alias, and
  a gap, a reset or a collection removes it. `TestDelayedWriteDoesNotReviveRow` holds the request in a proxy.
- With `version_type=external`, a retry of a request that is still in flight gets a conflict. The writer would then commit
  a cursor for rows that are neither durable nor refreshed. `external_gte` rewrites them.
- A comparison can see rows above the checkpoint. Reporting the highest version seen as `Snapshot.High` would let a corrupt
  version hang verify, so each batch first announces its ceiling in the state. Reads use the same ceiling to wait out
  unreplicated writes.
- A patch may carry a lower version than the row it corrects. Its external version is the patch's snapshot, and the row's
  own version is a field.

## Field types
OpenSearch's `date_nanos` ends at 1970 and 2262, `double` has no NaN, and its analyzers split words differently from
`query.Tokenizer`. All terms are therefore keywords in the built-in index's order-preserving encoding. `TestSearchEqualsScan`
compares 200 random queries, with all their pages, against a scan over such values.

## A primary that is cut off
A node without a cluster manager blocks only metadata writes, so its primaries keep answering reads. `TestTwoNodes` cuts a real node off,
commits version 3 on the other, and got version 2 from reads, searches and exports. Both the state and the rows can be stale, separately.

| Option | Outcome |
|---|---|
| `cluster.no_cluster_manager_block: all` | A cluster setting, and it applies only once the node has noticed |
| Write a probe before each read | An fsync per read, and the read may still go through another node |
| The highest `_seq_no` as proof | A stale primary assigns the same numbers to writes that it never replicates, and collection deletes the document |
| A marker in a `global` aggregation of the same search | Not built: it visits every document |
| **A no-op update in `_bulk` for the state, and a marker's term and sequence number for the rows** | Chosen |

`TransportShardBulkAction` skips a no-op item on the replica, so the request is replicated and the term is checked, without a write.
The marker's search returns its node, and the real search names that node.

The library's health check passes on such a node, so it would return to it and wait 10 s each time. The check now needs a cluster manager.
A first version cancelled the state's read after 1 s instead; a cancelled request does not mark the node, so a silent one was never avoided.
For the same reason `readTimeout` is now above the timeout of an attempt.

## A write that has been routed
The coordinating node resolves the alias, and the primary never sees it again. The test holds the shard request between two nodes while the
row is deleted and its tombstone collected, or lost in a gap. The row came back.

The primary's conditions (`version`, `if_seq_no`, `op_type`) are all about the document itself, and here there is none. So it cannot be refused cheaply.

| Option | Outcome, on paper except for the last |
|---|---|
| Wait for the bulk tasks of the old alias | Misses a paused node that has left the cluster |
| A write block | Drains the primary, and admits the request again once lifted |
| A mapping that rejects the old generation | Replicas and translog replay parse with the newer mapping too, and would reject committed documents |
| A scripted update that checks the generation | A read and a script for every row of the copy |
| Clone the index for each generation | A true fence, but the replicas are copied again every 10 minutes |
| Hide late documents in the query | A late retry overwrites a good document of equal rank, which would vanish |
| **Find late documents in every read, refuse, and copy the partition again** | Chosen |

A write that is merely in flight during a collection is common, and must not cost a rebuild. Each document therefore has a *basis*, the version or snapshot
as of which it is right, and is late only if that is below the floor: R4, checked after the fact.

The cost of both changes, as the median of each of three alternating runs. One node with 95,000 rows on 4 cores that other tests were using:

| ms | Before | After |
|---|---|---|
| Read of one row | 1.7, 3.8, 1.9 | 11.4, 8.9, 10.5 |
| Search that counts every row | 11.6, 12.9, 8.0 | 26.4, 22.1, 22.4 |
| Batch of 50 changes | 39, 26, 29 | 38, 41, 39 |
| Export | 3,535, 3,800, 3,658 | 4,701, not finished within the run's 85 s, 3,708 |

`tablesplit demo --search opensearch` overloads an 8-core VM, with a lag of 8 to 12 s before and after. In three alternating runs the copy took 13.6, 12.5 and 14.4 s before
and 12.6, 16.0 and 16.6 s after; verify took 24, 21 and 24 s before, and 33, 33 and 54 s after. Loading the state once per page instead of twice gave copies of 21 and 38 s
and verifies of 41 and 31 s, around a run of the old build with 15 and 36 s, so no visible gain. The likely cause, not confirmed, is that the state's reads now queue in the write thread pool. Verify could use a plain `GET`; that is not built.
