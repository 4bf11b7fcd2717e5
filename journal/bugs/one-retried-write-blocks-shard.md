# One retried write blocked its shard

- **Found by:** a model that tested the clients.
- **Symptom:** Writes to free rows waited up to 7.8 s behind a write to a locked row.
- **Cause:** Each transient error narrowed the client's send window, and the retried write kept the only slot.
- **Fix:** A store marks a refusal that concerns one row, and that write leaves the window. The first attempt stopped
  there, and one write still took 2.08 s: the caller's timeout narrowed the window too. It no longer does.
- **Test:** `TestRetriesOfALockedRowDelayNoOtherWrite`, `TestAbandonedWriteDoesNotSerializeLaterWrites`.
- **Cost:** None.
