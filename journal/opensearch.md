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
