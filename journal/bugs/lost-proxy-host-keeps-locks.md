# A lost proxy host's open transaction blocked its rows and every rollback

Found by a model that tested the core under faults (`lost-proxy-host-blocks-rollback`). Only the stores' sessions had
`tcp_keepalives_*`, so the server kept the proxy's for the kernel's two hours.

**Fix.** `conn.ParseURL` gives them to every session, and the proxy passes them in each client's login. That costs a
probe every 5 s on an idle connection. **Test.** `TestServerProbesTheConnectionOfAClientSession`.

**Open.** By reading, a session whose reply is unacknowledged gets no keepalive, and lasts about 15 minutes. I did not set
`tcp_user_timeout`: it also ends a connection whose window stays closed, so a client that pauses in a large result would
be disconnected.
