# A short lock_timeout expires in the first cutover (open)

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** With `lock_timeout = 100ms` and transactions of 0.45 s, 6 to 15 routed transactions failed with 55P03.
  None was applied.
- **Cause:** The first cutover asks for the table lock that its triggers need, for up to 200 ms at a time, and the
  application's statements queue behind it. The 11 later handoffs of each run failed no transaction.
- **Fix:** None. The statement is in the body, which a router runs at most once.

Tried: retrying 55P03 and 57014 of the side check, which was the suspected cause. The script failed as before, so that
was undone. Not tried: locking the table in the check, which would make every routed read block the cutover.
