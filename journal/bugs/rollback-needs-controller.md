# A rollback on PostgreSQL needs the controller

- **Verdict:** Open. The rollback fails without effect, and the shards keep serving.
- **Found by:** a model that listed the promises.
- **Cause:** Each handoff first raises the controller's record of the shard's epoch.
- **Why no fix keeps the other promises:** Back up a shard, roll it back while the controller is down, and write to the
  source. Then stop the source and every splitter, start the controller, and restore the shard. Everything that is
  reachable is now as after a mere restart of the shard with the source down, in which it must reopen. Here that would give
  two write sides. So either the rollback waits for the controller, or every restarted shard waits for the source. The
  second stops the application's writes, and the first does not.
- **Tests:** `TestKnownBugRollbackNeedsTheController`. `TestOwnerThatLostARollbackStaysClosedWhileTheOtherServerIsDown` and
  `TestRestartedOwnerServesWhileTheOtherServerIsDown` show the two histories that only the record tells apart.
