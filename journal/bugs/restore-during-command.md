# A restore during `abort` or `finish` left the command or a log's hold in place

- **Found by:** the simulation, in seed 6442450947, which combines commands with restores.
- **That seed:** The simulation lacked the splitter's repeat of a lost command. It now has it, and compares a store with the
  controller after that. Of 2,000 such seeds, a few then showed two faults of the product.
- **Symptom 1:** A decided `abort` or `finish` never ended if a recovery moved a write side before every store had it. After
  `abort`, no stream ran and no other command could begin.
- **Fix 1:** On the built-in store, such a command now fails. An aborted split then
  [starts again](restored-cutover-repeats-abort.md), and a `finish` is repeated after the next cutover.
- **Symptom 2:** A backup from between a table's stop and the release of its log kept the hold.
- **Fix 2:** A stopped table releases its log with its restart command, from cluster version 3 on.
- **Symptom 3:** In seed 6442452275 a delayed duplicate of the stop reached a restored table without the release, so the hold
  stayed. Seed 6442452744 had the same symptom.
- **Fix 3:** The leader of a stopped table releases its log by itself.
- **Tests:** `TestDecidedCommandFailsIfARecoveryHasMovedTheWriteSide`, `TestRestartReleasesOnlyTheLogOfAStoppedTable`,
  `TestStoppedTableReleasesItsLogWithoutARequest`, `TestSchedulesWithCommandsAndRecoveries`.
- **A wrong check:** Seed 6442452758 reported a log that was released under a running split. The shard had missed the
  start, was still stopped, and had refused the reader's hold, so the delayed release changed nothing. The check now
  exempts a stopped store without a hold.
- **Cost:** None.
