# A client asked only one node for routes

- **Found by:** a model that read the client.
- **Symptom:** A client with a short timeout asked the same node each time, even a dead one.
- **Cause:** The node was chosen by the call's attempt count.
- **Fix:** Refreshes ask the nodes in turn.
- **Test:** `TestRefreshesOfShortCallsAskTheNodesInTurn`.
- **Cost:** None.
