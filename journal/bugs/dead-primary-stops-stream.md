# A lost primary stopped the stream, with a lag of 0

- **Found by:** a model that checked clients' histories on PostgreSQL.
- **Symptom:** After the primary's host was lost and the standby promoted, no change reached a sink for 16 minutes, and
  `status` showed no lag.
- **Cause:** The reader's commit of a page's position waited until the kernel stopped retransmitting. Lag counted only
  from the decoding of a change, so any backlog before that was invisible.
- **Fix:** Every connection has `TCP_USER_TIMEOUT` and keepalives of 10 s. `pollServer` ends the session once a new
  connection finds another numbering, which also works through a proxy. Its samples of the WAL's end give `walBacklog`
  the lag.
- **Rejected:** A deadline on each statement. A commit may wait for a standby, and each retry would leave one more
  waiting backend.
- **Test:** `TestUnansweredStatementOfTheReaderCountsAsLagAndEndsAtAFailover`. The socket options need dropped packets,
  and have no Go test.
- **Cost:** One query a second per log that is not dormant.
