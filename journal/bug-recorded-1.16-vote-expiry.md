# A group of more than three voters relies on the rates of clocks

- **Found by:** the design; see [replication and recovery](replication-recovery.md).
- **Verdict:** Open, and narrower than recorded.
- **Analysis:** Placement adds one member at a time, so a group has at most four voters. Two quorums of four share two
  members, so one forgotten vote cannot elect two leaders, whatever the clocks do. It takes two lost disks in turn,
  between a promotion and the removal that follows it, while the candidate's monotonic clock stands still.
- **Failed attempt:** Requiring a reply from every voter needs no clock. `TestFiveReplicasRecoverOneWhileAnotherIsDown`
  then hangs: a restart during the replacement of a dead node would wait for that node, and only a forced recovery would
  end it. Incarnation numbers in votes were not built.
