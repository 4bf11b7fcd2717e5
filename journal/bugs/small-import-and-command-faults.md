# A time window, the default roles and an unknown status

- **Found by:** models that tested the clients and the operator commands.
- **Symptom:** `import` read `2024-03-31 09:00-11:00` as a time with an offset. `cluster add` without `--roles` failed
  on PostgreSQL. In the phase `unknown`, `status` showed a lag of 0 and a copy at 0%.
- **Cause:** The value has two readings. The default roles include `shard`. Unknown figures were shown as their
  defaults.
- **Fix:** Two ascending times of equal precision after a space are refused. On PostgreSQL the default has no `shard`.
  Those figures read "unknown".
- **Test:** `TestInputWithTwoReadingsIsRefusedBeforeAWrongRowIsSaved`, `TestClusterAddOnPostgreSQLNeedsNoRoles`,
  `TestUnknownPhaseShowsNoDefaultFigures`.
- **Cost:** `2024-03-31 03:00-05:00` needs a `T` or seconds.

Left: a spreadsheet that splits an exported CSV file at semicolons ignores its quotes, and so can run the formula in
`x;=1+1`. A guard there would have to change the inside of ordinary text, after each semicolon and line end, for every
correct reader.
