# A second forced recovery revives an earlier acceptance of loss

- **Found by:** a model that reviewed [the fix of restored write sides](bug-recorded-1.18-restored-write-side.md).
- **Verdict:** Open. No fix was tried.
- **Steps:** Finish a split. With the source nodes down, run `cluster recover --accept-data-loss` on the shards, and back
  them up. Start the source nodes, and repeat that recovery. Write 20 rows, and restore the backup. The total table loses all 20.
- **Cause:** `Recovery.PeerAcceptanceID` holds only the last acceptance that was used.
- **Test:** None yet. The reviewer's script shows the bug by itself (3 of 3 runs), but its set-up failed 6 of 6 times within
  `.ci/run`: `cluster recover shard/1` failed, at first with "none of 6 nodes answered with a replica". The guess that the
  survivor was still starting was wrong, because 60 s of retries did not help. That may be another bug.
