# Restores at full size filled two disks

- **Found by:** the run with 1.2 billion rows; see [full size](../full-size.md).
- **Verdict:** Partly fixed, and not rerun. A full node now [deletes its unlisted
  segments](recorded-2.1-exit-on-full-disk.md) while it waits.
- **Fix:** From its second round on, a restore fetches nothing while the free space is below the reserve. The first round
  is exempt, because it deletes the outdated state.
- **Test:** `TestRestoreWaitsAtTheDiskReserve`.
- **Cost:** A restore that would just fit waits until the operator frees space.
- **Not changed:** Compactions and merges may use the reserve. They are what frees space, and writes stall without them.
