# A former primary that dropped packets delayed writes after a later handoff

- **Found by:** a model that tested failovers under load.
- **Symptom:** 75 s after a failover, a rollback held row API writes for 5 s.
- **Cause:** Each new connection tried the URL's hosts in order, and waited for the first one's connect timeout.
- **Fix:** A process tries the host that was last the primary first, also for its replication connections.
- **Test:** `TestNewConnectionsSkipTheFormerPrimary`.
- **Cost:** One more name lookup for each connection to a URL with several hosts.
