# Restores at full size filled two disks

- **Found by:** the run with 1.2 billion rows; see [full size](full-size.md).
- **Verdict:** Partly fixed, and not rerun. A full node now [deletes its unlisted
  segments](bug-recorded-2.1-exit-on-full-disk.md) while it waits. Restores, compactions and merges still ignore the
  reserve.
