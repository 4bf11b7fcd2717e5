# The first release's schema and manifests are trusted

- **Found by:** the design; see [cluster versions](../cluster-version.md).
- **Symptom:** A replica of that release with a truncated manifest opens without some rows. A node of that release with
  another schema, which starts if no peer answers within 1 s, is admitted by later releases until the upgrade is complete.
- **Cause:** That release sends no hash of its layout when it connects, and recorded neither the length nor the checksum of a manifest.
- **No complete fix:** A manifest without its last record is also what a crash leaves, so refusing it would refuse killed
  nodes. A gateway of that release writes to leaders of that release and to PostgreSQL, where no later code runs.
- **Attempt for manifests:** Refuse one in which a valid record follows an invalid chunk, which no crash explains. Its test
  failed without the change and passed with it. It detects neither truncation nor damage to the last record.
- **Attempt for schemas:** In the handshake, a server asks a calling node of that release for its `LayoutHash`. It has to
  admit a caller that does not listen yet. A unit test passed. With real processes the gateway with swapped columns exited
  by itself, with and without the change, so that run showed neither the bug nor the fix.
- **Verdict:** Open. Both partial fixes look possible. Neither is merged, because they affect every upgrade from that release,
  and their only run of `test/compatibility` ended early at a copy that was not ready after `wait --until caught-up`.
- **Test:** The manifests are now [compared with the peers](../evidence-of-lost-rows.md), in `TestReplicaThatLostRowsUnderTheFirstReleaseIsRebuiltBeforeItServes`. The schema has none.
