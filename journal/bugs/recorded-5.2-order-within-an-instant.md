# The simulation's checker ordered one instant's writes by their versions

- **Found by:** seed 4294968506, once; see [intermittent tests](../intermittent-tests.md).
- **Symptom:** The checker could not see an inversion of versions within one instant.
- **Cause:** A write was recorded after the store's lock was released, so the order of the records was not that of the
  writes.
- **Fix:** Each evaluation takes a sequence number under the store's lock, and the checker sorts by that.
- **Verdict:** Fixed in the harness.
- **Cost:** None.
