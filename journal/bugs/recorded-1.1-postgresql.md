# A finished PostgreSQL shard beside a total table that took it back

- **Verdict:** Fixed.
- **Found by:** a model that reviewed the code.
- **Symptom:** After `finish`, a shard starts from a backup that lacks its cutover, and the total table takes over. A
  later backup of the shard then serves at once, as a second write side.
- **Cause:** A finished shard needs no confirmation, by design, and the total table took over by itself.
- **Fix:** After `finish` it takes over only once the operator has called `abandon_shard()` in the shard's database.
- **Test:** `TestTotalTableTakesOverFromAnEmptyShard`.
- **Cost:** That shard is unavailable until the operator acts.
