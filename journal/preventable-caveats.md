# Removing the last preventable caveats

[The second review](second-review.md) left wrong results that tablesplit could prevent. Nothing here was timed.

| Problem | Chosen | Rejected |
|---|---|---|
| Row API versions on PostgreSQL started again after an abort | A log's first marker as an owner skips up to 2^32 positions at random, as the WAL estimate already may. A stale version matches with a chance of about 2^-31 | Recording the last position: an abort leaves nothing in the source, and a shard may be lost. A random first position of 43 bits was written first, but dormancy and the pager recognize a shard's unused log by its fixed start. A jump at the cutover would restart the reader |
| A default that encodes a sequence value could get it again in a second split | The next split halves the source's limit, so its shards divide values below all earlier shards'. Without room it is refused | Searching the rows for digits misses other encodings and deleted rows. Reading the shards' sequences at the abort needs every shard, and storage in the source. Halving every `integer` sequence wastes half of a small range |
| `lag_seconds` stood still without the controller | The time since the last heartbeat's answer is a lag of all sinks | |
| Verify took a later write to replace a row, which a delta does not | Reads by key return a hash for each column. A column is corrupt if it is constant in the reference and different in the replica in 15 rounds | Reading until both show one version does not end for a hot row. Applying the log to the reference's row needs the schema in `verify` |
| A second restart made a restored controller forget its first revision jump | It keeps the jumps until the verify is voided | |
| A slow copy into PostgreSQL or OpenSearch could be rejected below the floor without end | All four sinks share `change.FloorSchedule`. These two hold their floors while the copied ranges do not change | Holding after a rejection, as the built-in stores do: any splitter commits chunks and any collects, so it would need a new stored field |

## A patch of a hot row

Any later version of a row counted as a replica's vote for a patch, so a repair could spread one replica's corrupt column. Now each column must
be equal to the patch's, or change between two reads of that replica. Such a change is above the patch's snapshot, so the stream replaces the column.
The splitter hashes the patch's columns with its own schema, which needs no new wire field. Round N of a disputed key reads each replica up to N more times, at most 6,
with doubling delays. Requiring one version does not end for a hot row, and comparing only the replicas with each other proves nothing about the patch.

A repair's comparison of ranges has no column hashes. It can still overlook a sink that already shares the reference's corrupt column of a hot row.
