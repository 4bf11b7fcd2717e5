# A killed backend made every sink rejoin

- **Found by:** a model that tested PostgreSQL under faults.
- **Symptom:** After `SIGKILL` of one backend of a quiet source, every sink was compared and repaired, though nothing was lost.
- **Cause:** `reserve_cursor` commits asynchronously, on the assumption that a crash makes the log jump. The postmaster survives
  such a crash with its start time, so the incarnation stayed, and the lost reservation looked like a reverted machine.
- **Fix:** `reader_reservation` is unlogged, so a crash leaves no reservation instead of an old one. The next one includes the
  cursors that were issued before.
- **Rejected:** A synchronous commit, which puts a WAL flush before every page.
- **Test:** `TestKilledBackendCostsNoRepair`.
- **Cost:** A machine that is reverted, and crashes before its reader's next page, is noticed only by the older checks of `cursorSet`.
