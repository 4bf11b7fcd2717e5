# Four more ways in which PostgreSQL's lost commits went unnoticed

- **Found by:** a model that checked clients' histories on PostgreSQL, by reading. Tests then showed each.
- **Repair:** A sink that failed over between a repair's patches accepted the one that completes the range, because its
  `Recovery.Revision` never changed. It is now derived from the incarnation.
  `TestRepairDoesNotCompleteARangeAcrossARestartOfTheSink`.
- **Chunk:** A chunk from lost commits was accepted once the sink had passed the log's jump. The log now has a
  `RecordJump`, from cluster version 3. `TestChunkFromBeforeAJumpIsRejected`.
- **Dormant log:** A reader above the head of a restored shard's log kept waiting. It now restarts that log.
  `TestTailFromAboveTheHeadOfADormantLogIsTruncated`.
- **Replaced slot:** If someone else recreated the slot, a marker that takes no position could be its first, and hid the
  gap. A session's heartbeat takes positions until it has decoded a marker.
  `TestSlotThatWasReplacedBetweenTwoSessionsIsTruncated`.
- **Cost:** The ranges in flight at a restart are read again. A session's start moves the head.
