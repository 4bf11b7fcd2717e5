# Stores that come back without their last commits

`cluster recover` continued the survivor's log at its last position. Sinks had later cursors and dropped the new writes. A survivor that had missed a handoff
served as a second write side. Restarting the two other replicas with empty disks, or all three from old copies, did the same without any command.

## When a group suspects a loss
| Option | Outcome |
|---|---|
| Only in `cluster recover` | Misses restores |
| At every election | Each failover would wait for the other table |
| **When no majority of processes has run throughout** | Chosen. The doubt is in memory, and a leader's ping ends it |

A power loss then looks like a restore, so the answer to a doubt must be cheap when nothing was lost. That ruled out truncating the log, which repairs every lagging sink.

## Where the log continues
| Option | Outcome |
|---|---|
| A position from the clock | 48 bits hold 34 years at only 262,000 writes/s, and clocks order nothing here |
| A fixed jump | One copy that is restored twice issues the same positions twice |
| **A random jump, then a second above whatever the other table or a reader has seen** | Chosen |

The jump is a record, unlike PostgreSQL's empty page. A delayed batch can move a sink into the lost positions behind the reader's back, so the sink itself has to check.

## Ownership
Sorting out which messages of a lost handoff may still arrive gave many cases. Instead, two tables that differ at all, a fence included, both skip to a new epoch.
The price is the repair of one shard if power fails in the milliseconds of its handoff. The table's leader drives this, so that writes do not wait for a splitter.

An empty total table would have been a valid reference, and the repair would have emptied the shards. They take over instead.

## What the checks found in the new code
| Check | Finding |
|---|---|
| Simulation, 2 of the first 1,584 seeds | The second jump had a fixed length, and positions repeated |
| Simulation, 2 seeds | A shard that had never been a write side counted as erased, and its recovery halted |
| Simulation, 1 seed | A sink lost a repair's row patches and then took the patch that completes the range. That patch now carries the sink's revision |
| Simulation, 1 seed | The copy remembered an epoch that both tables had lost, and kept asking the wrong table for rows |
| Simulation | A reader with one tail missed that a second restore had jumped less far than the first. A sink stayed ahead of the log, and `verify` hung |
| Real processes | A snapshot looped for ever when the reader's hold was within a jump |
| Real processes | A log that begins with a jump could not be read |
| Real processes | A node was ready while it was still a learner, so the next restart left no quorum |

Wrong guess: that 300 clean seeds meant much. The first failure was at seed 323.

## The controller
Nodes ignore a state whose revision is below their own, so after a recovery they ignored every command until the revision had caught up. It now jumps too.

## OpenSearch
A copy of all data directories keeps the `history_uuid`.

| Option | Outcome |
|---|---|
| The primary term | Also rises at each failover, and reading it needs a cluster permission |
| Remember the last state in each search node | Lost when they restart too |
| **The nodes' ephemeral ids, stored in the state** | Chosen. One more request per read |

For `search.allow_expensive_queries: false`, `verify` could page by `search_after` without a key range. By reading, each page would then visit the rest of the index,
and range filters would still fail, so `check` reports the setting instead.

## Left
A sink keeps the receipts of lost writes. A retry within their window, after a repair, a verify and a handoff to that sink, gets the lost result.

## Receipts of lost writes
A sink kept the receipts of writes that their owner had lost. As the next write side it answered a retry of such a write as saved. It now deletes a shard's receipts at a gap, and the copy brings the owner's.
Deleting them with the copy's first page was rejected, because two copiers could then complete a shard with pages missing.

That change opened a second fault, which the simulation found in seed 4294968990, and only under the race detector's scheduling (132 of 240 replays). A sink's rows were repaired before its receipts, and a second forced recovery made it the write side, so a retry was applied twice.
A recovery now prefers a table that has its receipts (0 of 100 replays). A table without them is still chosen if it is the last copy of the rows.

Of 12,000 seeds after that change one fails, 4294972126, as it does before it. The total table is erased while a shard's copy is incomplete, so the recovery halts and asks for a later copy.
The simulated operator takes the erased table for a complete one, and restores nothing. That gap in the simulation is open.
