# Simulated stores that were restored to their empty state

- **Found by:** sweeps of `TestSchedulesWithForcedRecoveries`.
- **Seed 4294972126:** The recovery halted as designed, because neither table was complete. The simulated operator took
  the erased total table for a complete one, and now restores it.
- **Seed 4295930640:** An empty index was exempt from confirmation, and a delayed `Join` made it show an old row. Every
  restart of an index now needs a confirmation.
- **Seed 4295931677:** A shard's log began again at 1, and a reader that rewound missed that the index was beyond the
  head. A rewind now reads the head first.
- **Seeds 4295946624 and 4295951214:** An emptied table took a write before a reader made its log jump, so a position
  was issued twice. From cluster version 3 a new log jumps like any other.
- **Verdict:** Fixed.
- **Tests:** `TestSchedulesThatRestoreAnEmptyStore`, `TestLogThatIsErasedTwiceIssuesNoPositionTwice`.
- **Cost:** The positions of a new cluster start above 2^33, as they did after its first outage, and take 5 bytes. A new
  index needs a confirmation by a splitter.
