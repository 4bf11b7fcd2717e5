# The reported lag omits a restart or a migration

- **Found by:** a model that tested the OpenSearch sink.
- **Symptom:** After a restart of all nodes a search had a `lag_seconds` of 1, 4.7 s behind. With the index paused during
  `migrate`, it was 2 to 4 s too low.
- **Cause:** A lag without a reader counts from when the controller notices that. On PostgreSQL a change counts from its
  decoding, however long it has waited in the WAL. A client's cached lag does not grow.
- **Attempt:** Heartbeats carried the time of the controller's last measurement, each node saved it, and the WAL's backlog
  outlived a tail. Its own tests passed, but it was not tested enough to be merged.
- **Fix:** See [stopped streams](../stopped-streams.md).
- **Tests:** `TestSilentLogLagsOnlyIfItOwnsAShard`, `TestLagIncludesAnOutageOfTheWriteSideAndTheController`.
