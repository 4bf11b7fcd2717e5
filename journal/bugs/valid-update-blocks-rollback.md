# A rotation of unique values stayed held

- **Found by:** a model that tested PostgreSQL's capture.
- **Symptom:** After one valid `UPDATE` per shard, the total table held thousands of rows for minutes, and its other
  transactions had lock timeouts.
- **Cause:** The retry planned without a lock, and then also stored the rows that had been held since. Its graph lacked
  their dependencies, so each round of deleting and inserting them all found one more row of a chain to be blocked. The
  batch that would close the cycle waited for that transaction's lock.
- **Wrong guess:** A bad plan for the conflict query. No statement took a second.
- **Fix:** The retry plans again under the lock.
- **Test:** `TestChainThatIsHeldDuringARetryCostsNoRoundPerRow`.
- **Cost:** A retry that can store a row runs its conflict queries twice.
