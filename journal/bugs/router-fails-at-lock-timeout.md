# A short lock_timeout expires in the first cutover (open)

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** With `lock_timeout = 100ms` and transactions of 0.45 s, 6 to 15 routed transactions failed with 55P03.
  None was applied.
- **Cause:** The first cutover asks for the table lock that its triggers need, for up to 200 ms at a time, and the
  application's statements queue behind it. The 11 later handoffs of each run failed no transaction.
- **Fixed in part:** The side check can time out too, behind the drain of any handoff, and the routers gave up at the
  third time. They now repeat it (`TestRouterWaitsForADrainThatOutlastsItsLockTimeout`, for the Go router).
- **Open:** The body's statement, which a router runs at most once
  (`TestKnownBugRoutedBodyTimesOutBehindTheFenceInstallation`). Repeating the check alone left the script failing.

Rejected, without a run: taking the table's lock in the check, or the drain lock before the table's. Either makes routed
reads of every shard hold off the first cutover, which has 200 ms for its lock. Raising the transaction's `lock_timeout`
in the check would override the application's own limit for its row locks.
