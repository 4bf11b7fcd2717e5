# A grouped write skipped constraints

- **Found by:** a model that tested the clients.
- **Symptom:** A write that violated a constraint got 200 if another write to its row followed within 10 ms.
- **Cause:** A group sent only the last change of each key to the server.
- **Fix:** A group is a list of segments with distinct keys. The server executes each, and checks deferred constraints
  after each.
- **Rejected:** One write per key and group, which would limit a hot row to 100 writes/s.
- **Test:** `TestConstraintsSeeEveryWriteToARow`.
- **Cost:** One more set of statements for each repeat of a key in a group, in the same round trip.
