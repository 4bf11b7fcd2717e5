# Verify under load

## Problem
Every replica of every sink has to be compared with the write side while both change, with no false alarm and no miss.
The reference workload has nine copies of each row: three each in the total table, the shards and the index.

## Options
| Option | Cost per row and replica | Outcome |
|---|---|---|
| Read both sides at one position | A snapshot per position, or a stalled stream | Rejected: PostgreSQL and OpenSearch cannot read at a given position |
| One digest per range, bisect on mismatch | Under load nearly every range differs, so each is read log(n) times | Rejected |
| Every replica returns every fingerprint | About 45 B | Kept for the one reference replica |
| The replica gets a digest per 16 rows and returns the buckets that differ | About 1.6 B, plus 45 B in changed buckets | Chosen: one scan per replica, however busy the range |

## Deciding on a key that differs
The replica's read lies between two reads of the reference. The second one is by key, and only for keys that differed.

- Wrong first idea: skip the second read when the replica's version lies between the two snapshots, as lag would explain it.
  A corrupt row can claim such a version. `TestFindsRowWhoseVersionLooksConcurrent` plants one. Deletes carry no version
  and need the second read anyway, so all differing keys share it. They number about the write rate times the time between the reads.
- A key that is absent before and after, or whose owner has no row versions, may have changed and changed back. It counts as
  different only after 16 such rounds in a row. A key that alternates between two states passes a round with probability
  at least 3/4. The no-false-alarm test uses hot keys with two values and frequent deletes for that reason.
- The reference is itself a replica and can be the corrupt one. Then eight replicas "differ". If most of the owner's replicas
  disagree with it, the key is compared again from the next one, and the report names the right replica.
- A patch is read from the owner's leader. A repair of a key on which the owner's replicas disagree could therefore spread the
  corrupt row, so such keys are reported and not patched.

The reference is a follower. [scaling.md](scaling.md#verify-and-the-sources-leader) has the reasons, and the cost of the scan.

## Memory
A range is sized from estimates, and a replica can hold any number of extra rows. A task that collects more fingerprints than
its budget returns its range in two parts, split at the median key that it saw, and the coordinator queues them.
