# The replica identity broke the user's own publication

- **Found by:** an earlier model whose report was lost. These cases were reconstructed from its name.
- **Symptom:** After `start` the server refused every update of the source.
- **Cause:** The identity index was chosen without regard to other publications' column lists and row filters, and a
  column list on a partition did not count against `FULL`.
- **Fix:** `check` and the installed function share `buildIdentityIndexes`, which requires both. A table that has no
  possible identity is refused before anything changes.
- **Left:** A publication that the user creates later, and that does not fit the identity, fails updates until
  the reader has given that up. No choice at `start` avoids it: in a trial with a column list that lacks the shard key,
  the server refused updates under each identity that logs that key, which the stream needs to route a delete.
- **Failed attempt:** An event trigger that replaces the identity within the user's DDL, also for a
  [dropped identity index](dropped-identity-index-outage.md). The server refused it to a role that is no superuser.
- **Test:** `TestReplicaIdentityFitsTheUsersOwnPublications`.
- **Cost:** None.
