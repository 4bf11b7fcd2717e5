# A slot's renewal delayed the stream after a cutover

- **Found by:** a model that checked clients' histories on PostgreSQL.
- **Symptom:** With overlapping transactions of 20 s in another database of the server, a shard's first write took 30 s
  to reach the total table.
- **Cause:** The reader waited for the new slot, and that for every open transaction. `lock_timeout` applies to each of
  them separately.
- **Fix:** `createWhileDormant` cancels the creation when the shard becomes an owner. A `statement_timeout` would keep
  such a server's slots from ever being renewed.
- **Test:** `TestSlotRenewalDoesNotDelayTheStreamAfterACutover`.
- **Cost:** None.
