# Tables that were restored to a cutover after `abort` had no streams

- **Found by:** a model that tested recovery, as a lead.
- **Symptom:** The shards took writes that never reached the total table, and a refused `abort` was repeated every 3 s.
- **Cause:** `FindLostCommand` repeated the abort for every store that is in a split which the controller has ended. The
  total table refuses it while a shard is the write side.
- **Fix:** It repeats `start` if both tables of a shard agree that the shard is the write side. Before it chooses between
  the two, it waits until the restarted tables have been compared.
- **Test:** `TestTablesThatAreRestoredToACutoverAfterAnAbortAreStreamedAgain`, on the built-in store and PostgreSQL.
- **Cost:** None. The operator repeats `rollback` and `abort`.
