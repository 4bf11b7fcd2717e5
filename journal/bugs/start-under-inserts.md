# `start` did not complete under inserts

- **Found by:** a model that tested PostgreSQL's handoffs.
- **Symptom:** It failed after holding inserts for 0.6 s at a time.
- **Cause:** One transaction locked the sequence, and then waited for the table's writers, which waited for the
  sequence.
- **Fix:** The sequences are limited in a second transaction. A flag makes the creation of a shard, or a handoff,
  complete it after a crash.
- **Test:** `TestInstallationNeverNeedsTheLocksOfTableAndSequenceAtOnce`.
- **Cost:** None.
- **Rejected:** Locking the table first fails in the same way for an application that calls `nextval` before its insert.
