# Telling a stopped stream from an idle one

## Problem
A batch job in an unrelated database held a transaction open, and wrote more WAL than `max_slot_wal_keep_size`. The shards
lost their slots, and the new ones waited for the job. `cutover` passed, because the total table still had a cursor in each
shard's log. No write of the shards then reached the total table, so there was no rollback, and every lag was 0.

The lag was the age of the oldest record that a reader had seen and a sink lacked, so each way of seeing nothing gave 0:

| Cause | Now |
|---|---|
| A tail of the built-in store retries a dead group for ever, and returns no error | The reader reads an idle log's head every 2 s. After 3 s without an answer, the silence counts |
| A PostgreSQL tail cleared its WAL samples between sessions, and then waited for its slot | The oldest sample outlives the session |
| A dormant shard did not notice a lost slot while its renewal waited | The renewal polls the slot, and the wait for a new one counts |
| A decoded change counted from its decoding | It counts from the WAL sample that first had it |
| A restarted controller counted from its own start | It counts from its node's last heartbeat, which a file's modification time keeps |

## Evidence for a handoff
| Option | Result |
|---|---|
| Write a probe to the new owner's log, and wait until the old owner has it | The strongest, but it starts a WAL sender for each dormant shard, and `status` would write at each refresh. Not built |
| Ask only the readers | A reader learns of a lost slot up to 5 s late |
| **Ask the readers, and on PostgreSQL the server too** | Chosen. One call per splitter, and one query per shard |

A rollback ignores the lag of the total table's reader, because it is the remedy for an overload. It is refused while a
shard that it would move is paused, which was allowed before.

## Wrong guesses
- Counting every silent log made the index lag while the source was down after the cutover, although it lacked nothing. A
  silent log counts only if the other tables do not own all of its shards.
- A probe each second doubled the idle calls that `TestIdleReaderOnlyChecksCursors` allows. Hence 3 s, and not 2 s.
- Heartbeat pages from the log would need no probe, but a source of the previous release sends none.
