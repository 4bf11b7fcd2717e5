# A generated migration failed under array_nulls = off

- **Found by:** a model that listed the open faults in the journal.
- **Verdict:** A fault of the test, fixed.
- **Cause:** `migrate` runs the user's file in a session with the role's own settings, as psql would. The settings in
  `store.go` apply only to the pools.
- **Fix:** The test's file sets `array_nulls` and `xmloption`.
- **Test:** `go test ./test/generated -first-seed 6111 -seeds 1`.
