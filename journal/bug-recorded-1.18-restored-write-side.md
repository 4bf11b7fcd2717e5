# The repair after a restore deletes rows that a sink still has

- **Found by:** the design; see [forced recovery](forced-recovery.md).
- **Verdict:** Open for a write side whose every replica is restored to an earlier state of the same epoch. An empty
  table, or one that has lost a handoff, [no longer becomes the reference](bug-empty-source-hosts-erase-shards.md).
- **Failed attempt:** `chooseOwner` preferred a complete sink that had seen a lost position. The documented restore then
  had no effect, and the case that restores the source to undo writes failed with "the restored group does not have the
  expected rows".
- **Reason:** A restore of all replicas is the way in which an operator gives writes up, and the nodes cannot tell it
  from three old disks. Waiting for a further command would stop every restore that follows the released steps.
