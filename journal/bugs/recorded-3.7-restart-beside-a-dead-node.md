# One dead and one restarted node stop a group

- **Found by:** the design; see [replication and recovery](../replication-recovery.md).
- **Verdict:** Open. No fix is possible while an old disk must lose nothing.
- **Reason:** The restarted node cannot tell that its disk is current. If it is not, the dead node may have the only
  copy of a write, as in `TestHardCaseWaitsForTheOnlyCompleteLog`.
