# Schema migrations and finish

## Problem

A split lasts for weeks, and one added column ended it. The schema was fixed in the configuration, in the hash that nodes compare, in every stored value,
in each index segment and in each client. A migration must copy no row, keep older clients working, and survive any crash.

## Row format

| Option | Result |
|---|---|
| A revision number in each row, converted on read | Rejected. Digests would differ between a copy that has converted a row and one that has not, and a patch would depend on the revision that a replica knows |
| Added columns as further fields, with trailing defaults left out | Rejected. A patch of the second added column must fill in the first, which again needs the schema inside Raft's apply |
| Added columns as sparse entries, absent at the default | Chosen. Old rows keep their bytes, PostgreSQL's scans produce the same bytes, and a patch merges two lists without a schema |

A patch that sets a column back to its default needs a marker, or one row would have two encodings.

## Order

The first plan started the stores with the new schema and then published it. The streams would have stopped between the two, for as long as the controller was down.
Publishing first has no such window: a reader of the new generation starts any sink that is still in the old one.

Restarting each node with the new schema would have needed no dynamic schema at all. It was rejected because replicas of one index partition would run with two layouts.
A partition takes its layout from a command in its own log instead.

An index whose layout changes is emptied and refilled. Building a second index beside it would keep searches complete, at twice the disk and a second set of groups. That is not built.

## PostgreSQL

| Option | Result |
|---|---|
| Run the user's SQL on all 65 tables | Rejected. `now()` gives 65 values, `public.` is wrong where shards are schemas, and shards in one database share their enum types |
| Rehearse on the source, plan, then run | Rejected. The rehearsal's `now()` is not that of the real run |
| Run it once on the source, check the result in the same transaction, and derive the rest from the catalog | Chosen. A change by the user's own tool is then the same path without a script |

The value of existing rows comes from `pg_attribute.attmissingval`, not from the default: Django adds a column with a default and drops the default at once.
Logical decoding names columns without their numbers, so a lagging stream could not tell a dropped column from a new one with its name. That name is refused.

## Finish

A rollback is decided in 64 shard logs, so no shard can decide `finish`. But every rollback needs the total table to confirm a fence, and so its log can: it refuses to finish
while it holds a fence, and confirms none afterwards. Retirement is a command for stopped nodes. As a phase of a running cluster, it would need a state in which the total table keeps its rows and answers nothing.
