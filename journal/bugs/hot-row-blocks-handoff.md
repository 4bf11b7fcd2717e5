# A queue on one row blocked every handoff

- **Found by:** a model that checked client histories on PostgreSQL.
- **Symptom:** `rollback` failed although every transaction was short.
- **Cause:** A routed transaction took the drain lock and then the row, and an unrouted statement took them in the other
  order.
- **Fix:** The BEFORE statement trigger takes the table's drain lock. It cannot know the shard on the source, so after a
  failed drain of single shards the next attempt drains the whole table.
- **Test:** `TestStatementTakesTheDrainLockBeforeItsRow`, `TestFenceDrainsTheWholeTableAfterAFailedDrainOfItsShard`.
- **Cost:** A long unrouted statement now delays a handoff from its start, not from its end.
