# Sequence values after a restore

## Problem
A sequence skipped values only if a peer's cursor proved that the server had lost commits. Values also leave a server in
transactions that roll back, and in commits that no sink got. After a failover those were issued again. The skip was random
too, so two restores of one backup could overlap.

## Options
| Option | Result |
|---|---|
| The random skip at every confirmation | No new mechanism, but no proof, and 0.6% of the range per restart |
| Blocks by the clock | Needs no record, but a clock would order something, and 1,024 shards have 2^42 values each: two years at 65,536 a second |
| Blocks from the controller alone | A restarted server would stay closed while the controller is down, which it does not now |
| A lease in `MAXVALUE` | Also covers `setval`. But the source's `MAXVALUE` is the split's limit, and `nextval` would fail on a healthy server without a splitter |
| **Blocks, recorded in the controller and in the peer** | Chosen. With both records it is exact. With one, the other may have a later block, so the random skip is added |

A block is 1/1024 of the remaining values: 2^36 on one of 64 shards, which takes 8 days at 100,000 a second. The record follows
the sequence every minute.

## Wrong guesses
- The checkpoints and the random skip were expected to go. `serial` columns need them, because their ranges are too small for
  a block per restart, and refusing such tables would break splits that run today.
- The first draft took a block at each attempt, and an attempt repeats every 100 ms while a prepared transaction holds a lock.
  The attempts of one incarnation now share a block.
- A table that is partitioned by its id may have no partition for the next block, so a plain restart would stop its inserts.
  Such a sequence takes no block.
