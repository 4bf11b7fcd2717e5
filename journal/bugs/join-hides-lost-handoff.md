# A join hid a lost handoff from the confirmation

- **Found by:** one failure of `TestFailoverOfNewOwnerReturnsTheShard` on a loaded machine.
- **Symptom:** A shard's server lost its cutover and the total table took the shard back. The combined copy stayed in
  the lost epoch.
- **Cause:** Inferred from the log: the confirmation's commit failed once, and the shard joined the total table's log
  meanwhile. The next attempt found equal epochs, and did not restart the shard's log.
- **Fix:** An unconfirmed table refuses a join.
- **Test:** `TestUnconfirmedShardDoesNotAdoptAnEpochFromAJoin`.
- **Cost:** None.
