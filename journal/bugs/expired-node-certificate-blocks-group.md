# One node's expired certificate made its group unavailable

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** One of three replicas was restarted with an expired certificate. The gateway answered every write with
  503, and `status` failed.
- **Cause:** `Unauthenticated` ended a call at the first node, and the router could then remember that node as the leader.
- **Fix:** Calls, commands and `Connect` try the other nodes, and give up once most of them have refused. This also
  covers a node whose token file lacks a new token.
- **Test:** `TestAuthenticationFailureIsFinalOnlyOnMostReplicas`.
- **Cost:** A wrong token takes a few more handshakes to report. If most nodes are down too, it takes the call's timeout.
- **Expiry of a running leader:** It kept its connections, and so its role, while no new client could reach it. From the
  first `NotAfter` of its chain, a node now hands over its leaderships and reports itself ineligible, as a stopping node
  does (`TestNewClientWritesAfterTheCertificateOfTheLeaderHasExpired`).
- **Rejected:** Closing the connections at expiry, or exiting. Generated certificates expire together, so either would
  also stop the clients that are connected. Without an eligible successor, a leader stays.
