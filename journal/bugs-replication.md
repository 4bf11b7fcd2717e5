# Bugs in replication

| Symptom | Found by | Cause and fix |
|---|---|---|
| The proposer's attachment changed while followers were reading it. | `TestAttachmentsReachLaggingReplicasAndAreDeleted` under the race detector | `vfs.File.Write` may modify its argument, and the in-memory file system does so on purpose. Attachments use `WriteAt`. |
| After a full restart a group could wait for ever. | Reading the code | The recovery bound included learners' logs; see replication-recovery.md. |
| A wiped node that had joined a group after its creation was never sent its replica again. | Reading the code | The leader sent heartbeats only to nodes that ping it, and a node without groups pings nobody. Silent members now get two heartbeats a second. |
| A snapshot started over after 0.7 s of silence, or after a change of leader. | Node logs of fault runs on an overloaded machine | The offer was an ordinary call, which fails early, and a new leader did not know what the follower had restored. The offer is a stream, and the follower reports its applied index. |
