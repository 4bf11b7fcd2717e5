# PostgreSQL sinks discarded the last copy of lost writes

- **Found by:** a model that tested the operator's tools (abort-drops-saved-writes), and the gaps of [the first fix](recorded-1.18-postgresql.md).
- **Symptom:** `abort` dropped `lost_write`. `abort` and `rebuild` emptied a sink before its repair had saved anything. A Join dropped held rows,
  and a combined copy saved no write of an epoch that both tables had lost.
- **Fix:** `abort` moves the table to `META_saved`, logs that, and `check` names it. Both commands wait up to 15 s for such a repair, and are then
  refused. A Join saves the held rows with lost positions. The write side records the epochs that it skips, and a combined copy saves their rows.
- **Rejected:** Saving in the step that empties the sink, as the built-in store does. By then `abort` may have dropped the source's record of its jumps.
- **Cost:** One query of each sink and write side per command, and one of the held rows per Join that starts a repair.
- **Left:** A sink that is down or unreadable at the command is emptied without the check. A held row from before a migration of a group's other table is not saved.
- **Tests:** `TestAbortKeepsTheSavedWrites`, `TestSinkIsEmptiedOnlyAfterItsLostWritesAreSaved`, `backend/postgres/unsaved_write_test.go`.
