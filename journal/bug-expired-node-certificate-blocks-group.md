# One node's expired certificate made its group unavailable

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** One of three replicas was restarted with an expired certificate. The gateway answered every write with
  503, and `status` failed.
- **Cause:** `Unauthenticated` ended a call at the first node, and the router could then remember that node as the leader.
- **Fix:** Calls, commands and `Connect` try the other nodes, and give up once most of them have refused. This also
  covers a node whose token file lacks a new token.
- **Test:** `TestAuthenticationFailureIsFinalOnlyOnMostReplicas`.
- **Cost:** A wrong token takes a few more handshakes to report. If most nodes are down too, it takes the call's timeout.
- **Limit:** A leader whose certificate expires keeps its connections, and so its role. A new client cannot reach it until
  that node is restarted.
