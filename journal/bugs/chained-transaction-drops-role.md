# After COMMIT AND CHAIN another side lacked the role

- **Found by:** a model that tested the proxy as a pooler (`chained-transaction-drops-role`,
  `long-transaction-replays-old-tenant`).
- **Symptom:** After `COMMIT AND CHAIN` or `COMMIT; BEGIN`, a second side ran as the login role. After 10,000 `SET`
  commands, a read across shards had an earlier tenant. A chain also lost `SET LOCAL transaction_read_only`.
- **Cause:** The committed `SET` had left the log, and the probe needs an idle connection. A connection whose log had
  overflowed was released like any other.
- **Fix:** A connection records in which transaction its first unread change ran. In a later one it is rolled back and
  probed before the next statement, or its values go into the log if it has state. A connection with an overflowed log
  stays.
- **Cost:** Two more round trips after a chained commit that may have changed the session.
- **Test:** `TestStatementsRunWithTheirSessionsState`, the cases with a chain, and the random sessions.

`DISCARD ALL` commits within its batch too, and the batch's next statement on a shard kept the old role. It now takes the same
path. A further seed of the random sessions led to that: the new read of the role after DDL preceded a second such command in
the batch, which then got `25001`.
