# A cutover during a slot's renewal lost the shard's first writes

- **Found by:** a model that checked clients' histories on PostgreSQL.
- **Symptom:** With a slow synchronous standby, acknowledged inserts on the new write side never reached the total
  table, and the rollback succeeded without them.
- **Cause:** `renewSlot` created a slot and then read the state. The Release was in the WAL before the slot's start but
  not visible yet, so the shard looked dormant and got the new slot. Without the Release's marker, the reader discarded
  the changes before the next one.
- **Fix:** The read takes the commit lock first, which the Release holds until it is visible.
- **Test:** `TestSlotRenewalKeepsAReleaseThatIsNotVisibleYet`.
- **Cost:** One lock per renewal.
