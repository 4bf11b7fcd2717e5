# A group of more than three voters relied on the rates of clocks

- **Found by:** the design; see [replication and recovery](../replication-recovery.md).
- **Verdict:** Fixed at cluster version 3.
- **Cause:** A replica of such a group recovers without hearing from every voter, so a silent candidate could count a vote
  that its voter had forgotten and cast again. Only the vote's expiry after 1 s prevented that.
- **Fix:** The candidate holds its votes until it has a majority, and then counts those that their voters confirm. All of
  them thus had the vote at one time, and each later recovery hears the term from one of them.
- **Wrong guess:** That it took two lost disks and a stopped clock. A candidate that has logged a promotion, and does not
  know that it is committed, still counts three voters, so one forgotten vote sufficed and nothing expired. It now needs
  a majority of the logged membership too. This was found by reading.
- **Failed attempt:** Requiring a reply from every voter needs no clock. `TestFiveReplicasRecoverOneWhileAnotherIsDown`
  then hangs: a restart during the replacement of a dead node would wait for that node.
- **Tests:** `TestForgottenVoteElectsNoLeaderWithAStoppedClock`, `TestCandidateNeedsAMajorityOfALoggedPromotion`. They
  deliver the messages of one election. Two leaders were not reproduced on processes.
- **Cost:** One more round trip for an election during a replacement.
