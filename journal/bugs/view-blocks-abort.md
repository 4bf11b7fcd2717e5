# A view on a shard's table delays `abort`

- **Found by:** a model that tested the operator's commands.
- **Symptom:** `abort` exited 1 and said that objects depend on a shard's table, but not which.
- **Cause:** The server lists them in the error's detail, which was left out.
- **Fix:** The error names them, and says that the command completes by itself once they are dropped. The source is
  released and takes writes meanwhile.
- **Test:** `TestAbortNamesTheViewThatDependsOnAShard`. A combined copy behaves alike:
  `TestKnownBugViewOnACombinedCopyDelaysAnAbort`.
- **The wait is intended:** `CASCADE` would drop the user's view, or a materialized one with its rows. Leaving the empty table
  would let `abort` succeed while the view answers without rows.
