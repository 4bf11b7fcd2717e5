# The repair after a restore deleted rows that the other table still had

- **Found by:** the design; see [forced recovery](../forced-recovery.md).
- **Symptom:** Every replica of a write side was restored to an earlier state of the same epoch. It stayed the write
  side, and the repair deleted its later, acknowledged writes from the other table.
- **Cause:** `chooseOwner` compared only epochs, and nothing recorded whether the operator had accepted a loss.
- **Fix:** From a shard's first handoff on, a complete table with later writes takes the shard. Every plan then passes
  `checkLoss` (`split/recovery/loss.go`). If the table to be repaired has later writes, a later epoch, or writes that it
  took as an uncompared finished shard, the shard stays closed until `cluster recover GROUP --accept-data-loss`.
- **Wrong guesses:** A lost cursor does not prove later writes. It can be from a loss that was accepted earlier, and
  that sink would erase everything since, so `Recovery.RestartPosition` says where the write side's own history ends. It
  can also follow only the jump of the restart after a backup, so `Recovery.LastChange` has the last real change.
- **Missed at first:** Other models found that `status` panicked on a PostgreSQL read that had timed out, and that a restart
  of an uncompared finished shard forgot an accepted loss. Once it was kept, a backup could bring it back, so the other
  table remembers [which acceptances were used](second-recovery-reuses-accepted-loss.md).
- **Tests:** `TestRestoredWriteSideLosesNoWriteThatTheOtherTableHas`,
  `TestDivergedTablesKeepTheirWritesUntilTheLossIsAccepted` and `split/recovery/loss_test.go`. The simulation requires
  that a table needs the operator only after its own restore without an acceptance, or a later one of the other table.
- **Cost:** A restore can move the write side or wait for a command. Four fields in a shard's state at cluster
  version 3, and one assignment per streamed change.

## Open: before the first cutover, and after a restore of both tables

- **Failed attempt:** The same rule in the first epoch. The documented restore of the source then had no effect, and the
  case that restores it to undo writes failed with "the restored group does not have the expected rows".
- **Reason:** Until its first handoff the source is the user's table of record, and nothing may cut it over without a
  command. Its restore is how an operator reverts writes, and the nodes cannot tell that from three old disks. Waiting for
  a further command would stop every restore that follows the released steps. The same holds for the index and the
  combined copies when both tables are restored. The writes are now
  [saved before the repair](restored-source-erases-later-writes.md).
